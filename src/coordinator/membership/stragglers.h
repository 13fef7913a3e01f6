#pragma once

#include <map>

#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// Finds stragglers: workers that always have work, and get through it several times more slowly
// than the rest, because their threads get little CPU time. A worker that has its cores is not slow
// however few rays it traces, since its rays would be as costly elsewhere. One that is slow but
// keeps up is left alone. A straggler is relieved of its work, and so cannot be measured. It is
// tried again after a while, with exponential backoff.
class Stragglers {
 public:
  // Since the worker started.
  struct Totals {
    uint64_t rays = 0;
    Duration busy{};  // The time for which its threads had work.
    Duration cpu{};   // The time for which they ran.
  };

  void hear(WorkerNumber worker, uint32_t threads, Totals totals, Instant now);
  void forget(WorkerNumber worker) { gauges_.erase(worker); }
  // Returns a worker that has just been found slow, or kNoWorker.
  WorkerNumber review(Instant now);

  bool is_slow(WorkerNumber worker, Instant now) const;

 private:
  struct Gauge {
    // The time and the totals at which the current measurement began.
    Instant since;
    Totals totals;

    // The results of the last complete measurement.
    bool measured = false;  // Whether it had any work.
    bool reliable = false;  // Whether it had enough work for a good measurement.
    double speed = 0;       // In rays a thread-second.
    bool saturated = false;
    double cpu_share = 0;  // CPU time over busy time.
    bool judged = true;

    uint32_t strikes = 0;  // The number of slow measurements in a row.
    uint32_t times_slow = 0;
    Instant slow_until;
  };

  std::map<WorkerNumber, Gauge> gauges_;
};

}  // namespace ferry
