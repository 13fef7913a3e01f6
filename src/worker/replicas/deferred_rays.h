#pragma once

#include <map>

#include "runtime/runtime.h"
#include "worker/trace/trace_outbox.h"

namespace ferry {

// Holds a home's rays for a moment, instead of queueing them at a congested worker.
//
// When a view is new, every home sends its rays to the same few workers. A replica that arrives
// later cannot help the rays that wait there, and they would keep the homes' windows full for
// seconds. So a worker with a long queue returns rays to their home untraced. The home keeps them
// here, together with any more that it has for that worker, and soon tries them again. By then it
// may have the replica. If it has not, it has counted the visits again, and is nearer to copying.
//
// No ray is lost or held for longer than kDelay, and the rays here never take more than `memory`.
class DeferredRays {
 public:
  static constexpr Duration kDelay = 50ms;
  // A worker counts as congested for this long after it has returned rays.
  static constexpr Duration kCongestionMemory = 200ms;

  // `release` is given each run, as kRays, when it is to be tried again.
  DeferredRays(Runtime& runtime, uint64_t memory, std::function<void(const Run&)> release)
      : runtime_(runtime), memory_(memory), release_(std::move(release)) {}

  // The records of the kReturnedRays run with which `worker` returns these rays.
  static Bytes returned_by(WorkerNumber worker, ByteView rays);
  // Takes a kReturnedRays run. Throws BadInput if it is malformed.
  void take_back(const Run& run);
  // Takes a run of rays that is about to go to `worker`, if that is congested and there is room.
  bool defer(WorkerNumber worker, const Run& run);

  bool is_congested(WorkerNumber worker) const;

 private:
  bool hold(const Ticket& ticket, ByteView rays);
  void release_all();

  Runtime& runtime_;
  const uint64_t memory_;
  const std::function<void(const Run&)> release_;
  std::map<WorkerNumber, Instant> congested_until_;
  RunBuffer held_;
  uint64_t held_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
