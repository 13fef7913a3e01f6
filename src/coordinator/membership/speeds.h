#pragma once

#include <map>

#include "coordinator/config/timing.h"
#include "protocol/control.pb.h"

namespace ferry {

// Measures how fast each worker's threads are, against those that trace the farm's median ray.
//
// A worker is slower only as far as it both traces fewer rays and has less computing power: less
// CPU time, or slower cores. Rays that are only costly would be as costly elsewhere. One that keeps
// up with its work is left alone.
//
// Where equal workers share cores, one that often rests runs sooner when it wakes, and so seems
// several times as fast as one that is always busy. And one that has a core to itself for a second
// may trace half the farm's rays. The measure is therefore the power that the usual worker has
// shown that it can keep up.
//
// While most disks are slow, nobody is judged: a thread that waits for a region seems slow too, and
// its work would wait as long elsewhere.
//
// A straggler would hold up the rays of all the others, so it is relieved of its regions and tiles,
// and only steals. If that gives no measurement, it is tried again later, with exponential backoff.
class Speeds {
 public:
  void hear(WorkerNumber worker, const pb::Heartbeat& heartbeat, Instant now);
  void forget(WorkerNumber worker) { gauges_.erase(worker); }

  // Returns the workers that have just been found to be stragglers. Beyond about an eighth of the
  // farm, the rest must be left with `needed_memory` for geometry.
  std::vector<WorkerNumber> review(Instant now, uint64_t needed_memory);

  bool is_straggler(WorkerNumber worker, Instant now) const;
  // What each of its threads counts for, which is one at most. It changes only for a difference
  // that is large and lasts, so that the same tiles go to the same workers from job to job.
  double weight(WorkerNumber worker) const;
  // How long the median worker's disk has lately kept a call waiting.
  Duration usual_disk_wait() const { return usual_disk_wait_; }

 private:
  struct Totals {
    double rays = 0;
    double busy = 0;  // The seconds for which its threads had work.
    double cpu = 0;   // And for which they ran.
  };
  struct Gauge {
    uint64_t memory = 0;
    // When the current measurement began, and the totals then.
    Instant since;
    Totals totals;

    // The last measurement in which it had work.
    double rays = 0;
    double rate = 0;   // Rays a busy second.
    double power = 0;  // Kernel probes a busy second.
    double load = 0;   // The share of its threads' time in which they had work.
    bool is_judged = true;
    Duration disk_wait{};  // As of its last heartbeat.

    std::vector<double> powers;  // What it kept up through each of its last few measurements,
    double lasting_power = 0;    // and their median.

    double last_ratio = 1;  // To the usual speed, at the judgement before.
    double weight = 1;
    uint32_t reliefs = 0;
    Instant relieved_until;
  };

  double usual(double Gauge::*figure) const;

  std::map<WorkerNumber, Gauge> gauges_;
  Duration usual_disk_wait_{};
};

}  // namespace ferry
