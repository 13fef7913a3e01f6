#include "coordinator/membership/speeds.h"

#include <algorithm>

#include "protocol/memory_budget.h"

namespace ferry {
namespace {

// This much of the usual speed counts as all of it.
constexpr double kNearlyAll = 0.8;
constexpr double kSlowness = 3;  // Of a straggler.
constexpr size_t kPowersKept = 7;

template <typename Value>
Value lower_median(std::vector<Value> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

void Speeds::hear(WorkerNumber worker, const pb::Heartbeat& heartbeat, Instant now) {
  Gauge& gauge = gauges_[worker];
  gauge.disk_wait = 1ms * heartbeat.recent_disk_wait_ms();
  if (now - gauge.since < kReportDelay) return;
  const Totals totals{static_cast<double>(heartbeat.rays_traced()),
                      seconds(Duration(heartbeat.busy_microseconds())),
                      seconds(Duration(heartbeat.cpu_microseconds()))};
  const uint32_t threads = heartbeat.worker().threads();
  gauge.memory = MemoryBudget(heartbeat.worker().memory(), threads).scene;
  if (const double busy = totals.busy - gauge.totals.busy; gauge.since != Instant{} && busy > 0) {
    gauge.rays = max(0.0, totals.rays - gauge.totals.rays);
    gauge.rate = gauge.rays / busy;
    const double share_of_a_core = clamp((totals.cpu - gauge.totals.cpu) / busy, 0.0, 1.0);
    gauge.power = share_of_a_core / max(heartbeat.probe_microseconds(), 1U);
    gauge.load = busy / threads / seconds(now - gauge.since);
    // All of its power counts if it never waited for a core, or never rested.
    if (gauge.powers.size() == kPowersKept) gauge.powers.erase(gauge.powers.begin());
    gauge.powers.push_back(gauge.power * clamp(gauge.load, share_of_a_core, 1.0));
    gauge.lasting_power = lower_median(gauge.powers);
    gauge.is_judged = false;
  }
  gauge.since = now;
  gauge.totals = totals;
}

// The median by rays, which no number of slow or idle workers can lower.
double Speeds::usual(double Gauge::*figure) const {
  std::vector<std::pair<double, double>> figures;
  double half = 0;
  for (const auto& [worker, gauge] : gauges_) {
    figures.emplace_back(gauge.*figure, gauge.rays);
    half += gauge.rays / 2;
  }
  std::ranges::sort(figures);
  for (const auto& [value, rays] : figures) {
    half -= rays;
    if (half < 0) return value;
  }
  return 0;
}

std::vector<WorkerNumber> Speeds::review(Instant now, uint64_t needed_memory) {
  std::vector<Duration> disk_waits;
  for (const auto& [worker, gauge] : gauges_) disk_waits.push_back(gauge.disk_wait);
  usual_disk_wait_ = disk_waits.empty() ? Duration{} : lower_median(std::move(disk_waits));
  const double usual_rate = usual(&Gauge::rate);
  const double usual_power = usual(&Gauge::lasting_power);
  std::vector<WorkerNumber> stragglers;
  if (usual_rate == 0 || usual_power == 0) return stragglers;
  uint64_t all_memory = 0;
  uint64_t memory = 0;
  for (const auto& [worker, gauge] : gauges_) {
    all_memory += gauge.memory;
    if (now >= gauge.relieved_until) memory += gauge.memory;
  }
  for (auto& [worker, gauge] : gauges_) {
    if (gauge.is_judged) continue;
    gauge.is_judged = true;
    if (usual_disk_wait_ >= kReportDelay) continue;
    double ratio = max(gauge.rate / usual_rate, gauge.power / usual_power);
    if (ratio >= kNearlyAll) ratio = 1;
    // Most of the CPU time of a worker that is nearly idle is not its threads'.
    if (gauge.load < (ratio < 1 ? 0.5 : 0.1)) continue;
    // One slow measurement may only be cold caches.
    const double speed = max(ratio, gauge.last_ratio);
    const double least = min(ratio, gauge.last_ratio);
    gauge.last_ratio = ratio;
    const bool has_recovered = least == 1;
    // The earlier measurement may have begun before the worker slowed down.
    if (speed < kNearlyAll * kNearlyAll * gauge.weight)
      gauge.weight = max(ratio, kNearlyAll * speed);
    if (has_recovered || gauge.weight < kNearlyAll * kNearlyAll * least) gauge.weight = least;
    if (has_recovered) gauge.relieved_until = {};
    if (speed * kSlowness >= 1) continue;
    if (now < gauge.relieved_until) {
      gauge.relieved_until = std::max(gauge.relieved_until, now + kReliefTime);
      continue;
    }
    if (memory - gauge.memory < needed_memory && memory < all_memory / 8 * 7) continue;
    memory -= gauge.memory;
    gauge.relieved_until = now + kReliefTime * (1 << min(gauge.reliefs++, 5U));
    stragglers.push_back(worker);
  }
  return stragglers;
}

bool Speeds::is_straggler(WorkerNumber worker, Instant now) const {
  return gauges_.contains(worker) && now < gauges_.at(worker).relieved_until;
}

double Speeds::weight(WorkerNumber worker) const {
  return gauges_.contains(worker) ? max(gauges_.at(worker).weight, 0.01) : 1;
}

}  // namespace ferry
