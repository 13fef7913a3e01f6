#pragma once

#include "coordinator/scenes/held_scene.h"

namespace ferry {

// What some work has cost.
struct Effort {
  double thread_seconds = 0;
  double paths = 0;

  Effort& operator+=(const Effort& other) {
    thread_seconds += other.thread_seconds;
    paths += other.paths;
    return *this;
  }
};

// What the workers say that they did for one job. It is kept in memory only: a new leader hears it
// all again, apart from what died with a worker's process.
class JobAccounts {
 public:
  static constexpr size_t kHotRegions = 10;

  explicit JobAccounts(const Membership& membership) : membership_(membership) {}

  void hear(WorkerNumber worker, const pb::JobReport& report);

  const Effort& effort() const { return effort_; }
  // The threads' time since the last call, leaving out what was spent under other leaders.
  double take_unpaid_seconds() { return std::exchange(unpaid_seconds_, 0); }

  void add_counters(pb::JobInfo& info) const;
  pb::Explanation explain(const pb::JobRecord& record, uint64_t paths,
                          const HeldScene& scene) const;

 private:
  struct Account {
    pb::JobCounters counters;
    pb::JobProfile profile;
  };

  void add_workers(pb::Explanation& explanation) const;
  void add_hot_regions(const HeldScene& scene, pb::Explanation& explanation) const;

  const Membership& membership_;
  std::map<std::pair<WorkerNumber, uint32_t>, Account> accounts_;  // By worker and session.
  Effort effort_;
  double unpaid_seconds_ = 0;
};

}  // namespace ferry
