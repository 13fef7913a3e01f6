#pragma once

#include "protocol/wire/endpoint.h"

namespace ferry {

// What the workers of a machine share, and every frame needs.
enum class Device : uint8_t { kLink, kDisk };

// Has these workers, which share the device, echo or sync some megabytes between them. `done` is
// told the bytes a second, after 0.7 s at most. A trial begins with one small call, and adds one
// for each answer, so it never fills a slow device for long.
void run_trial(Endpoint& endpoint, Device device, std::vector<Address> workers,
               std::function<void(double bytes_a_second)> done);

// A trial that shows less had so few answers that luck may have decided it.
double least_telling_result();

}  // namespace ferry
