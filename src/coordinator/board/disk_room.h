#pragma once

#include "coordinator/membership/membership.h"

namespace ferry {

// Returns how many more bytes of jobs the disk of each of these workers could take. Workers that
// share a volume share its room. No worker or failure domain has more than all the others together,
// since the two copies of anything are kept apart.
//
// A worker that is down is taken to have the room that it last reported, and one that this leader
// has never heard to have any amount.
std::vector<uint64_t> room_for_jobs(const Membership& membership,
                                    std::span<const WorkerNumber> workers);

}  // namespace ferry
