#pragma once

#include <map>

#include "coordinator/config/timing.h"

namespace ferry {

// How long a worker whose process is still there may be silent before it is down.
//
// Workers that are short of CPU time send their heartbeats late. To take one out loses its rays and
// moves its tiles, and that work makes others later still. So the limit is twice a silence that
// several workers have lately come out of. One or two workers cannot raise it, nor can a pause that
// lasted far beyond it.
class SilenceLimit {
 public:
  // The worker has been heard again, and its process was there all the while.
  void note(WorkerNumber worker, Duration silence, Instant now);
  void review(Instant now);
  Duration get() const { return limit_; }

 private:
  struct Silence {
    Duration length{};
    Instant ended;
  };

  std::map<WorkerNumber, Silence> longest_;
  Duration limit_ = kLeastSilence;
};

}  // namespace ferry
