#include "coordinator/relief.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace ferry {
namespace {

constexpr double kFading = 0.88;  // At each deal.
// A worker is relieved if it is sent this many times its fair share,
constexpr double kUnfair = 1.5;
// unless that is so little of a worker's visits that lending units will even it out.
constexpr double kTrifle = 0.015;
// The rest of a worker's replicas are its own choice.
constexpr uint64_t kDutyShare = 3;
// A duty begins when the region's rays would pay for this much of a copy, and ends at an eighth.
constexpr double kWarm = 0.25;

double warm_rays(const Relief::Farm& farm) {
  return kWarm * static_cast<double>(farm.region_bytes) / kRentBytes;
}

}  // namespace

void Relief::hear(WorkerNumber worker, const pb::Traffic& traffic) {
  for (int i = 0; i < min(traffic.regions_size(), traffic.forwarded_size()); ++i) {
    if (traffic.regions(i) < forwarded_.size())
      forwarded_[traffic.regions(i)] += traffic.forwarded(i);
  }
  visits_ += static_cast<double>(traffic.visits());
  heard_rays_ |= traffic.visits() > 0;
  for (auto& [region, deputies] : deputies_) {
    const auto deputy = std::ranges::find(deputies, worker, &Deputy::worker);
    if (deputy == deputies.end()) continue;
    const bool ready = std::ranges::count(traffic.duties_at_hand(), region) > 0;
    changed_ |= std::exchange(deputy->ready, ready) != ready;
  }
}

template <typename Predicate>
void Relief::dismiss_if(Predicate predicate) {
  for (auto next = deputies_.begin(); next != deputies_.end();) {
    const uint32_t region = next->first;
    changed_ |=
        std::erase_if(next->second, [&](Deputy one) { return predicate(region, one.worker); }) > 0;
    next = next->second.empty() ? deputies_.erase(next) : std::next(next);
  }
}

void Relief::forget_worker(WorkerNumber worker) {
  dismiss_if([&](uint32_t, WorkerNumber deputy) { return deputy == worker; });
}

bool Relief::review(const Farm& farm, Instant now) {
  dismiss_if([&](uint32_t, WorkerNumber deputy) {
    return !std::ranges::binary_search(farm.candidates, deputy);
  });
  if (heard_rays_ && now - last_deal_ >= traffic_period(farm.candidates.size())) {
    heard_rays_ = false;
    last_deal_ = now;
    deal(farm);
  }
  if (!std::exchange(changed_, false)) return false;
  plan_.Clear();
  for (const auto& [region, deputies] : deputies_) {
    for (const Deputy& deputy : deputies) {
      plan_.add_regions(region);
      plan_.add_deputies(deputy.worker);
      plan_.add_ready(deputy.ready);
    }
  }
  return true;
}

void Relief::deal(const Farm& farm) {
  dismiss_if(
      [&](uint32_t region, WorkerNumber) { return forwarded_[region] < warm_rays(farm) / 8; });
  const auto workers = static_cast<double>(max<size_t>(farm.candidates.size(), 1));
  const double all = std::accumulate(forwarded_.begin(), forwarded_.end(), 0.0);
  const double fair = max(1.0, max(all, kTrifle * visits_) / workers);
  Burdens burdens = weigh(farm);
  unburden(farm, fair, burdens);
  appoint(farm, fair, burdens);

  for (double& rays : forwarded_) rays = rays < 1 ? 0 : rays * kFading;
  visits_ *= kFading;
}

Relief::Burdens Relief::weigh(const Farm& farm) const {
  Burdens burdens;
  for (const WorkerNumber worker : farm.candidates) burdens[worker] = {};
  for (uint32_t region = 0; region < forwarded_.size(); ++region) {
    if (const auto found = deputies_.find(region); found != deputies_.end()) {
      for (const Deputy& deputy : found->second) {
        burdens[deputy.worker].rays +=
            forwarded_[region] / static_cast<double>(found->second.size());
        ++burdens[deputy.worker].duties;
      }
    } else if (const auto server = burdens.find(farm.servers[region]); server != burdens.end()) {
      server->second.rays += forwarded_[region];
    }
  }
  return burdens;
}

// Takes warm regions from each swamped worker until it has a fair share, and leaves them vacant.
void Relief::unburden(const Farm& farm, double fair, Burdens& burdens) {
  std::set<WorkerNumber> swamped;
  for (const auto& [worker, burden] : burdens) {
    if (burden.rays > kUnfair * fair) swamped.insert(worker);
  }
  const auto gives_up = [&](WorkerNumber worker, double rays) {
    if (!swamped.contains(worker) || burdens[worker].rays <= fair) return false;
    burdens[worker].rays -= rays;
    return true;
  };
  for (uint32_t region = 0; region < forwarded_.size(); ++region) {
    if (forwarded_[region] < warm_rays(farm)) continue;
    if (const auto found = deputies_.find(region); found != deputies_.end()) {
      const double rays = forwarded_[region] / static_cast<double>(found->second.size());
      changed_ |=
          std::erase_if(found->second, [&](Deputy one) { return gives_up(one.worker, rays); }) > 0;
    } else if (gives_up(farm.servers[region], forwarded_[region])) {
      deputies_[region] = {};
    }
  }
}

// Regions are numbered along the partition. So a deputy that is filled before the next is chosen
// gets neighbours, and a ray that comes for one often finds its next there too.
void Relief::appoint(const Farm& farm, double fair, Burdens& burdens) {
  const uint64_t most_duties =
      farm.replica_bytes / kDutyShare / max<uint64_t>(farm.region_bytes, 1);
  auto chosen = burdens.end();
  for (auto& entry : deputies_) {
    const uint32_t region = entry.first;
    std::vector<Deputy>& deputies = entry.second;
    const size_t wanted = 1 + static_cast<size_t>(forwarded_[region] / (fair / 2));
    const auto burden_of = [&](const Burdens::value_type& one) {
      const bool fit = one.second.duties < max<uint64_t>(most_duties, 1) &&
                       one.first != farm.servers[region] &&
                       std::ranges::count(deputies, one.first, &Deputy::worker) == 0;
      return fit ? one.second.rays : fair;
    };
    while (deputies.size() < wanted) {
      if (chosen == burdens.end() || burden_of(*chosen) >= fair) {
        chosen = std::ranges::min_element(burdens, {}, burden_of);
      }
      if (chosen == burdens.end() || burden_of(*chosen) >= fair) break;
      deputies.push_back({chosen->first});
      chosen->second.rays += forwarded_[region] / static_cast<double>(wanted);
      ++chosen->second.duties;
      changed_ = true;
    }
  }
  std::erase_if(deputies_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace ferry
