#include "coordinator/scenes/heat_map.h"

#include <algorithm>

#include "protocol/replica_price.h"

namespace ferry {
namespace {

// More than a worker can copy in a minute.
constexpr size_t kMostHotRegions = 2048;
// By then every worker has reported, and the next job of a chain would have come.
constexpr Duration kQuietTime = 500ms;
constexpr float kFewestVisits = 0.01F;

}  // namespace

void HeatMap::hear(const pb::Traffic& traffic, Instant now) {
  const pb::Heat& heat = traffic.heat();
  if (heat.regions().empty()) return;
  visits_.resize(regions_);
  for (int i = 0; i < min(heat.regions_size(), heat.visits_size()); ++i) {
    if (heat.regions(i) < regions_ && is_a_count(heat.visits(i)))
      visits_[heat.regions(i)] += heat.visits(i);
  }
  work_ +=
      Duration(min<uint64_t>(traffic.work_microseconds(), Duration(kHalfLifeOfVisits).count()));
  has_news_ = true;
  last_heard_ = now;
}

bool HeatMap::review(const Farm& farm, Instant now) {
  if (work_ >= kHalfLifeOfVisits * static_cast<int>(farm.workers)) {
    work_ = {};
    fade(0.5F);
  }
  if (has_new_view_ && !visits_.empty()) {
    const auto enough = static_cast<float>(farm.price * static_cast<double>(farm.workers) / 2);
    if (const float most = std::ranges::max(visits_); most > enough) fade(enough / most);
  }
  has_new_view_ = false;
  if (!farm.is_idle || !has_news_ || now - last_heard_ < kQuietTime) return false;
  has_news_ = false;
  publish(farm.workers, farm.price * kIdlePrice);
  return true;
}

void HeatMap::fade(float factor) {
  for (float& visits : visits_) visits = visits < kFewestVisits ? 0 : visits * factor;
}

void HeatMap::publish(size_t workers, double least) {
  const auto mean = [&](uint32_t region) { return visits_[region] / static_cast<float>(workers); };
  std::vector<uint32_t> hottest;
  for (uint32_t region = 0; region < visits_.size(); ++region) {
    if (mean(region) >= least) hottest.push_back(region);
  }
  std::ranges::stable_sort(hottest, std::greater(), mean);
  hottest.resize(min(hottest.size(), kMostHotRegions));
  plan_.Clear();
  for (const uint32_t region : hottest) {
    plan_.add_regions(region);
    plan_.add_visits(mean(region));
  }
}

}  // namespace ferry
