#pragma once

#include "coordinator/election/election.h"

// Decides whose `--store` counts. A leader moves the farm to the location that it was given, unless
// the farm has left that one, and this coordinator was never given the present one. It has then
// only been overlooked.
namespace ferry {

// Tells etcd which location this coordinator was given, and goes on trying until it has.
void announce_store(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata);

std::string choose_store(const CoordinatorOptions& options, const pb::FarmRecord& farm,
                         const Election::Entries& entries);

// Forgets who was given a location, once the move away from it, which this callback writes, is
// made.
void leave_store(const std::string& location, const Election::Entries& entries, Election& election);

}  // namespace ferry
