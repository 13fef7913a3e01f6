#include "worker/status/job_stats.h"

#include "protocol/api/time_spent.h"

namespace ferry {

void JobStats::charge(std::span<const JobId> jobs, Instant now, const Runtime::Usage& usage,
                      const WaitSeconds& waits, uint64_t messages_sent) {
  std::vector<uint32_t> numbers;
  for (const JobId job : jobs) {
    numbers.push_back(job_number(job));
    JobCounters& counters = counters_[job_number(job)];
    counters.peak_bytes = usage.peak_bytes;
    counters.messages += (messages_sent - messages_charged_) / jobs.size();
  }
  messages_charged_ = messages_sent;
  profiles_.charge(numbers, now, usage, waits);
}

void JobStats::describe(uint32_t job, pb::JobReport& report) const {
  if (!counters_.contains(job)) return;
  *report.mutable_profile() = profiles_.report(job);
  const double cpu_seconds = total_seconds(report.profile().time().working());
  const JobCounters& tally = counters_.at(job);
  pb::JobCounters& counters = *report.mutable_counters();
  counters.set_rays(tally.rays);
  counters.set_merged_rays(tally.merged_rays);
  counters.set_hops(tally.hops);
  counters.set_messages(tally.messages);
  counters.set_ray_bytes(tally.ray_bytes);
  counters.set_result_bytes(tally.result_bytes);
  counters.set_replica_bytes(tally.replica_bytes);
  counters.set_texture_bytes(tally.texture_bytes);
  counters.set_retried_paths(tally.retried_paths);
  counters.set_shed_paths(tally.shed_paths);
  counters.set_lost_worker_paths(tally.lost_worker_paths);
  counters.set_dropped_paths(tally.dropped_paths);
  counters.set_untraceable_paths(tally.untraceable_paths);
  counters.set_timed_out_paths(tally.timed_out_paths);
  counters.set_returned_rays(tally.returned_rays);
  counters.set_cpu_microseconds(static_cast<uint64_t>(cpu_seconds * 1e6));
  counters.set_stolen_paths(tally.stolen_paths);
  counters.set_speculated_paths(tally.speculated_paths);
  counters.set_busy_microseconds(static_cast<uint64_t>(tally.busy.count()));
  counters.set_finished_paths(tally.finished_paths);
  counters.set_peak_bytes(tally.peak_bytes);
}

void JobStats::forget(uint32_t job) {
  counters_.erase(job);
  profiles_.forget(job);
}

}  // namespace ferry
