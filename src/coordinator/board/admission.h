#pragma once

#include <span>

#include "coordinator/common/refusals.h"
#include "coordinator/config/job_limits.h"

// Whether a new job fits. It needs three things: a place in the queue until it ends, and a place on
// the board and room for its image until that has been kept for the promised time.
//
// One rule shares out each of them: an artist may take more only while holding less than is left.
// So one flood takes half at most, n floods leave 1/(n + 1), and an artist who holds nothing is
// refused only by a farm that is full.
namespace ferry {

// A job to which the farm still owes something.
struct Tenant {
  std::string_view artist;
  uint64_t image_bytes = 0;
  std::optional<Duration> ends_in;  // A guess. Nothing if it has ended.
  Duration kept_for{};              // From its end or from now, whichever is later.
  uint64_t tiles = 0;
};

// Throws NoRoom, with the time by which enough tenants should have left.
void check_room(std::span<const Tenant> tenants, std::string_view artist, uint64_t image_bytes,
                uint64_t tiles, const JobLimits& limits);

}  // namespace ferry
