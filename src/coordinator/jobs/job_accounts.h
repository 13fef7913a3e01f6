#pragma once

#include "coordinator/scenes/held_scene.h"

namespace ferry {

// What some work has cost.
struct Effort {
  double thread_seconds = 0;
  double paths = 0;
  double rays = 0;
  double retried_paths = 0;
  double hops = 0;

  Effort& operator+=(const Effort& other) {
    thread_seconds += other.thread_seconds;
    paths += other.paths;
    rays += other.rays;
    retried_paths += other.retried_paths;
    hops += other.hops;
    return *this;
  }
};

// Sums the workers' statistics for all the stages of one job. They are kept only in memory. A new
// leader hears them all again, except those of worker processes that have died.
class JobAccounts {
 public:
  static constexpr size_t kHotRegions = 10;

  explicit JobAccounts(const Membership& membership) : membership_(membership) {}

  void hear(WorkerNumber worker, const pb::JobReport& report);

  const Effort& effort() const { return effort_; }
  // The effort since the last call, leaving out what was spent under other leaders.
  Effort take_unpaid_effort() { return std::exchange(unpaid_, {}); }
  // Drops each worker's account for good, and keeps the totals.
  void summarize();

  void add_counters(pb::JobInfo& info) const;
  pb::Explanation explain(const pb::JobRecord& record, uint64_t paths,
                          const HeldScene& scene) const;

 private:
  struct Source {
    WorkerNumber worker;
    uint32_t session;
    uint32_t stage;

    friend auto operator<=>(const Source&, const Source&) = default;
  };
  struct Account {
    pb::JobCounters counters;
    pb::JobProfile profile;
  };

  void add_workers(pb::Explanation& explanation) const;
  void add_hot_regions(const HeldScene& scene, pb::Explanation& explanation) const;

  const Membership& membership_;
  std::map<Source, Account> accounts_;
  Effort effort_;
  Effort unpaid_;
  std::unique_ptr<pb::JobInfo> summary_;
};

// Says which share of a job's `paths` were traced again, for which causes, and what went wrong.
void add_retries(const pb::JobCounters& counters, uint64_t paths, pb::Explanation& explanation);

}  // namespace ferry
