#pragma once

#include <map>

#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// Finds workers that hold a frame up: those that always have work, and get through it several times
// more slowly than the rest, because their threads are kept from running. One that has its cores is
// not slow however few rays it traces: its rays are costly, and would be as costly elsewhere. One
// that is slow but keeps up does no harm, and is left alone. A worker that has been relieved of its
// work cannot be measured, so it is tried again after a while, and after twice as long each time.
class Stragglers {
 public:
  // Since the worker started.
  struct Totals {
    uint64_t rays = 0;
    Duration busy{};  // For which its threads had work,
    Duration cpu{};   // and for which they ran.
  };

  void hear(WorkerNumber worker, uint32_t threads, Totals totals, Instant now);
  void forget(WorkerNumber worker) { gauges_.erase(worker); }
  // Returns a worker that has just been found slow, or kNoWorker.
  WorkerNumber review(Instant now);

  bool is_slow(WorkerNumber worker, Instant now) const;

 private:
  struct Gauge {
    // Where the current measurement began.
    Instant since;
    Totals totals;

    // The last complete one.
    bool measured = false;  // It had some work.
    bool reliable = false;  // It had much.
    double speed = 0;       // Rays for each second of a thread.
    bool saturated = false;
    double cpu_share = 0;  // Of the time for which it had work.
    bool judged = true;

    uint32_t strikes = 0;  // Measurements in a row.
    uint32_t times_slow = 0;
    Instant slow_until;
  };

  std::map<WorkerNumber, Gauge> gauges_;
};

}  // namespace ferry
