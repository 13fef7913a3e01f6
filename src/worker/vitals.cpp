#include "worker/vitals.h"

namespace ferry {
namespace {

void add(const Tally& tally, pb::Vitals& vitals) {
  vitals.set_rays(vitals.rays() + tally.rays);
  vitals.set_hops(vitals.hops() + tally.hops);
  vitals.set_sent_bytes(vitals.sent_bytes() + tally.ray_bytes + tally.result_bytes);
  vitals.set_fetched_bytes(vitals.fetched_bytes() + tally.replica_bytes + tally.texture_bytes);
  vitals.set_retried_paths(vitals.retried_paths() + tally.retried_paths);
  vitals.set_shed_paths(vitals.shed_paths() + tally.shed_paths);
}

}  // namespace

Vitals::Vitals(WorkerContext& context) : context_(context) {
  measure();
  lifetime_.every(context.runtime, 1s, [this] { measure(); });
}

void Vitals::retire(const Tally& tally) { add(tally, retired_); }

void Vitals::measure() {
  const double cpu_before = latest_.cpu_seconds();
  latest_ = retired_;
  for (const auto& entry : context_.tallies) add(entry.second, latest_);
  const Runtime::Usage usage = context_.runtime.usage();
  latest_.set_resident_bytes(usage.resident_bytes);
  latest_.set_cpu_seconds(usage.cpu_seconds);
  const Instant now = context_.runtime.now();
  const Duration since = now - std::exchange(measured_at_, now);
  latest_.set_busy_cores((usage.cpu_seconds - cpu_before) / seconds(since));
}

void Vitals::describe(pb::Heartbeat& heartbeat) const {
  *heartbeat.mutable_vitals() = latest_;
  heartbeat.set_unix_seconds(context_.runtime.unix_seconds());
}

}  // namespace ferry
