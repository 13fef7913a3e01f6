#pragma once

#include "coordinator/scenes/placement.h"

// How much of a scene each worker is due, and how one that has too little comes by it.
namespace ferry {

// For each writable worker in turn, and adding up to one: in proportion to its memory, as far as
// its disk allows. `bytes` is one copy of the scene, and `held` what workers have of it already.
std::vector<double> fair_shares(const Membership& membership, uint64_t bytes,
                                const std::map<WorkerNumber, uint64_t>& held = {});

// Brings each worker that has under half its share up to the whole of it, with runs of regions from
// those that have most too many. It levels the first copies, which take the rays, or if they are
// level the second. A new holder is put ahead of the old ones, so `mend_holders` lets one of those
// go only once it is whole. Every writable holder must be whole. Returns how many regions are to
// move. No worker is given more than its disk can spare.
size_t level_shares(Placement& placement, uint64_t bytes, const Membership& membership);

}  // namespace ferry
