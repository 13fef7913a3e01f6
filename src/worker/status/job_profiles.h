#pragma once

#include <map>
#include <span>
#include <unordered_map>

#include "protocol/explanation.pb.h"
#include "scene/visit_counter.h"
#include "worker/status/thread_meter.h"

namespace ferry {

// Profiles each job on this worker: where the time went, and which regions its rays visited most.
// The clocks cannot tell jobs apart, so jobs that are traced together share the time in proportion
// to the length of their turns.
class JobProfiles {
 public:
  static constexpr size_t kHotRegions = 16;

  explicit JobProfiles(uint32_t threads) : threads_(threads) {}

  // Divides the time since the last call among `jobs`, which are job numbers. For every other job
  // only the hottest regions are kept, so a finished job takes a few hundred bytes.
  void charge(std::span<const uint32_t> jobs, Instant now, const Runtime::Usage& usage,
              const WaitSeconds& waits);
  void count_turn(uint32_t job, Duration length) { profiles_[job].unshared += length; }
  void count_visits(uint32_t job, std::span<const RegionVisits> of_a_turn);
  void forget(uint32_t job) { profiles_.erase(job); }

  pb::JobProfile report(uint32_t job) const;

 private:
  using Visits = std::unordered_map<uint32_t, uint64_t>;
  struct Profile {
    pb::TimeSpent sampled;
    double cpu_seconds = 0;
    double thread_seconds = 0;  // Wall time multiplied by the number of compute threads.
    Duration unshared{};        // The length of its turns since the last charge.
    uint64_t all_visits = 0;
    Visits visits;
  };

  uint32_t threads_;
  std::map<uint32_t, Profile> profiles_;
  Instant last_charged_;
  Runtime::Usage last_usage_;
  WaitSeconds last_waits_{};
};

}  // namespace ferry
