#include "worker/status/process_metrics.h"

namespace ferry {
namespace {

void add(const JobCounters& tally, pb::ProcessMetrics& metrics) {
  metrics.set_rays(metrics.rays() + tally.rays);
  metrics.set_hops(metrics.hops() + tally.hops);
  metrics.set_sent_bytes(metrics.sent_bytes() + tally.ray_bytes + tally.result_bytes);
  metrics.set_fetched_bytes(metrics.fetched_bytes() + tally.replica_bytes + tally.texture_bytes);
  metrics.set_retried_paths(metrics.retried_paths() + tally.retried_paths);
  metrics.set_shed_paths(metrics.shed_paths() + tally.shed_paths);
}

}  // namespace

ProcessMetrics::ProcessMetrics(const WorkerContext& context, const JobStats& stats)
    : context_(context), stats_(stats) {
  measure();
  lifetime_.every(context.runtime, 1s, [this] { measure(); });
}

void ProcessMetrics::retire(const JobCounters& tally) { add(tally, retired_); }

void ProcessMetrics::measure() {
  const double cpu_before = latest_.cpu_seconds();
  latest_ = retired_;
  for (const auto& entry : stats_.all_counters()) add(entry.second, latest_);
  const Runtime::Usage usage = context_.runtime.usage();
  latest_.set_resident_bytes(usage.resident_bytes);
  latest_.set_cpu_seconds(usage.cpu_seconds);
  const Instant now = context_.runtime.now();
  const Duration since = now - std::exchange(measured_at_, now);
  latest_.set_busy_cores((usage.cpu_seconds - cpu_before) / seconds(since));
}

void ProcessMetrics::describe(pb::Heartbeat& heartbeat) const {
  *heartbeat.mutable_metrics() = latest_;
  heartbeat.set_unix_seconds(context_.runtime.unix_seconds());
}

}  // namespace ferry
