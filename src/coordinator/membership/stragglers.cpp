#include "coordinator/membership/stragglers.h"

#include <algorithm>
#include <utility>

namespace ferry {
namespace {

constexpr Duration kMeasurement = 1500ms;
// With fewer rays than this, a worker that is mostly idle seems slower than it is.
constexpr uint64_t kLeastRays = 500;
constexpr size_t kLeastWitnesses = 3;
constexpr double kSaturation = 0.8;
// A straggler is this many times slower than the median. Regions alone can make it two or three.
constexpr double kSlowness = 4;
// Its share of CPU time is compared with the median, since all the workers may be sharing cores.
constexpr double kStarvedShare = 0.5;
// One slow measurement may only be cold caches.
constexpr uint32_t kStrikes = 2;
constexpr Duration kFirstRelief = 60s;
constexpr uint32_t kMaxDoublings = 5;

}  // namespace

void Stragglers::hear(WorkerNumber worker, uint32_t threads, Totals totals, Instant now) {
  const uint64_t rays = totals.rays;
  Gauge& gauge = gauges_[worker];
  if (now - gauge.since < kMeasurement) return;
  const double worked = seconds(totals.busy - gauge.totals.busy);
  gauge.measured = gauge.since != Instant{} && rays >= gauge.totals.rays && worked > 0;
  gauge.speed = gauge.measured ? static_cast<double>(rays - gauge.totals.rays) / worked : 0;
  gauge.saturated = gauge.measured && worked >= kSaturation * threads * seconds(now - gauge.since);
  gauge.reliable = gauge.saturated || rays >= gauge.totals.rays + kLeastRays;
  gauge.cpu_share = gauge.measured ? min(1.0, seconds(totals.cpu - gauge.totals.cpu) / worked) : 1;
  gauge.judged = false;
  gauge.since = now;
  gauge.totals = totals;
}

WorkerNumber Stragglers::review(Instant now) {
  std::vector<const Gauge*> witnesses;
  size_t relieved = 0;
  for (const auto& [worker, gauge] : gauges_) {
    if (now < gauge.slow_until) ++relieved;
    if (gauge.measured && now - gauge.since < 2 * kMeasurement) witnesses.push_back(&gauge);
  }
  // A very slow worker holds everyone's credit, and can leave the others too few rays to measure.
  // So unreliable measurements are dropped only if enough others remain.
  if (static_cast<size_t>(std::ranges::count_if(witnesses, &Gauge::reliable)) >= kLeastWitnesses)
    std::erase_if(witnesses, [](const Gauge* gauge) { return !gauge->reliable; });
  // Relieving many workers would only overload the rest.
  if (witnesses.size() < kLeastWitnesses || relieved > gauges_.size() / 8) return kNoWorker;
  const auto median = [&](double Gauge::*figure) {
    const auto middle = witnesses.begin() + std::ssize(witnesses) / 2;
    std::ranges::nth_element(witnesses, middle, {}, figure);
    return (*middle)->*figure;
  };
  const double usual_speed = median(&Gauge::speed);
  const double usual_share = median(&Gauge::cpu_share);

  for (auto& [worker, gauge] : gauges_) {
    if (gauge.judged) continue;
    gauge.judged = true;
    const bool lags = gauge.saturated && gauge.speed * kSlowness < usual_speed &&
                      gauge.cpu_share < kStarvedShare * usual_share;
    gauge.strikes = lags ? gauge.strikes + 1 : 0;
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
