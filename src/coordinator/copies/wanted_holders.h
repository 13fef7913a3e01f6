#pragma once

#include "coordinator/membership/membership.h"

// The one rule for where copies go. Every kind of thing is kept by the same loop: its owner asks
// for the wanted holders, those that lack it fetch it, and a copy anywhere else goes only once
// they all have it. So a first copy, a repair, a drain and a move are all the same.
namespace ferry {

// Something that the farm keeps copies of: a region, a tile, a blob, or the records for recall.
struct Thing {
  uint32_t copies = 0;
  uint64_t lot = 0;    // The same lot gives the same holders, and even lots give even shares.
  uint64_t bytes = 0;  // Of one copy, or zero if its room has been seen to.
  Need need = Need::kRepair;
  Need need_of_the_last = Need::kVital;  // If only workers with notice have it.
  // Whether a worker has it, or had it when it went down.
  std::function<bool(WorkerNumber)> is_on = [](WorkerNumber) { return true; };
  // Whether a holder that may only be restarting still counts.
  bool awaits_the_absent = false;
  // A new holder is the least of these, and never one for which it is infinite.
  std::function<double(WorkerNumber)> reluctance = [](WorkerNumber) { return 0.0; };
  // For a choice that is made again and again, and should outlast other workers' coming and going.
  // The shares are then less even.
  bool is_steady = false;
  // What a worker must fetch beside the thing, in order to hold it.
  std::function<uint64_t(WorkerNumber)> bytes_beside = nullptr;
  bool is_stored = false;  // If so, no worker's copy is its last.
  // One of its holders must then be able to run that chore.
  bool is_for_a_gateway = false;
  bool is_for_the_store = false;
  // How far apart its copies must be, if it gives way to a job that lacks room.
  std::optional<Spread> spread = std::nullopt;
};

// Returns the first of the `incumbents` that have the thing or can take it, and then new holders,
// until they make its copies. New ones are partners of the first (ring.h), unless another worker
// has more of the room that they lack. The result is short if the farm has too few workers or too
// little room, and in that case old images are asked to make way. The caller promises the room.
//
// If none of those could run a chore that it needs, a worker that can comes first.
//
// What only workers with notice have gets one new holder, by default whatever the room. If a repair
// has room only in a failure domain that has a copy, the other domains' workers are noted as out of
// room. From the membership's next review those domains do not count, so the repair is then made.
CopySet wanted_holders(const Thing& thing, std::span<const WorkerNumber> incumbents,
                       const Membership& membership);

// Which of the `sound` copies to keep, if there are more than `most`. They stay in two failure
// domains even while the farm has room for new ones in only one.
CopySet copies_to_keep(std::span<WorkerNumber> sound, uint32_t most, const Membership& membership);

}  // namespace ferry
