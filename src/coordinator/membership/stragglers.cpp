#include "coordinator/membership/stragglers.h"

#include <algorithm>
#include <utility>

namespace ferry {
namespace {

constexpr Duration kMeasurement = 1500ms;
// With fewer, a worker that is mostly idle seems slower than it is.
constexpr uint64_t kLeastRays = 500;
constexpr size_t kLeastWitnesses = 3;
constexpr double kSaturation = 0.8;
// Some regions cost twice or three times as much to trace as others.
constexpr double kSlowness = 4;
// One slow measurement may only be cold caches.
constexpr uint32_t kStrikes = 2;
constexpr Duration kFirstRelief = 60s;
constexpr uint32_t kMaxDoublings = 5;

}  // namespace

void Stragglers::hear(WorkerNumber worker, uint32_t threads, uint64_t rays, Duration busy,
                      Instant now) {
  Gauge& gauge = gauges_[worker];
  if (now - gauge.since < kMeasurement) return;
  const double worked = seconds(busy - gauge.busy);
  gauge.measured = gauge.since != Instant{} && rays >= gauge.rays && worked > 0;
  gauge.speed = gauge.measured ? static_cast<double>(rays - gauge.rays) / worked : 0;
  gauge.saturated = gauge.measured && worked >= kSaturation * threads * seconds(now - gauge.since);
  gauge.reliable = gauge.saturated || rays >= gauge.rays + kLeastRays;
  gauge.judged = false;
  gauge.since = now;
  gauge.rays = rays;
  gauge.busy = busy;
}

WorkerNumber Stragglers::review(Instant now) {
  std::vector<double> speeds;
  std::vector<double> all_speeds;
  size_t relieved = 0;
  for (const auto& [worker, gauge] : gauges_) {
    if (now < gauge.slow_until) ++relieved;
    if (!gauge.measured || now - gauge.since >= 2 * kMeasurement) continue;
    all_speeds.push_back(gauge.speed);
    if (gauge.reliable) speeds.push_back(gauge.speed);
  }
  // A very slow worker holds everyone's credit, and leaves the others too few rays to measure well.
  if (speeds.size() < kLeastWitnesses) speeds = std::move(all_speeds);
  // Relieving many would only move the trouble.
  if (speeds.size() < kLeastWitnesses || relieved > gauges_.size() / 8) return kNoWorker;
  const auto median = speeds.begin() + static_cast<std::ptrdiff_t>(speeds.size() / 2);
  std::ranges::nth_element(speeds, median);

  for (auto& [worker, gauge] : gauges_) {
    if (std::exchange(gauge.judged, true)) continue;
    gauge.strikes = gauge.saturated && gauge.speed * kSlowness < *median ? gauge.strikes + 1 : 0;
    if (gauge.strikes < kStrikes || now < gauge.slow_until) continue;
    gauge.slow_until = now + kFirstRelief * (1 << min(gauge.times_slow++, kMaxDoublings));
    return worker;
  }
  return kNoWorker;
}

bool Stragglers::is_slow(WorkerNumber worker, Instant now) const {
  const auto gauge = gauges_.find(worker);
  return gauge != gauges_.end() && now < gauge->second.slow_until;
}

}  // namespace ferry
