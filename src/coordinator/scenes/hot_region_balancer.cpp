#include "coordinator/scenes/hot_region_balancer.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/trial.h"

namespace ferry {
namespace {

constexpr double kFading = 0.95;  // At each deal.
constexpr double kFadingOfAView = 0.1;
// Lending units evens out any burden up to this share of a worker's time, and deputies cost hops.
constexpr double kBearable = 0.7;
// A worker is relieved at this many times its fair burden, and gets its regions back below the
// other.
constexpr double kUnfair = 1.2;
constexpr double kEasy = 0.6;
// The rest of a worker's replicas are its own choice.
constexpr uint64_t kDutyShare = 3;
// A duty begins when the region's rays would pay for this much of a copy, and ends at an eighth.
constexpr double kWarm = 0.25;

double warm_rays(const HotRegionBalancer::Farm& farm) {
  return kWarm * static_cast<double>(farm.region_bytes) / kRentBytes;
}

}  // namespace

void HotRegionBalancer::hear(WorkerNumber worker, const pb::Traffic& traffic) {
  for (int i = 0; i < min(traffic.regions_size(), traffic.forwarded_size()); ++i) {
    if (traffic.regions(i) < forwarded_.size()) fresh_[traffic.regions(i)] += traffic.forwarded(i);
  }
  hosts_[worker].busy += static_cast<double>(traffic.busy_microseconds());
  hosts_[worker].guest_time += static_cast<double>(traffic.guest_microseconds());
  heard_rays_ |= traffic.busy_microseconds() > 0;
  if (is_listening_) {
    for (const uint32_t region : traffic.duties_at_hand()) adopt(worker, region);
  }
  for (auto& [region, deputies] : deputies_) {
    const auto deputy = std::ranges::find(deputies, worker, &Deputy::worker);
    if (deputy == deputies.end()) continue;
    const bool ready = std::ranges::count(traffic.duties_at_hand(), region) > 0;
    changed_ |= std::exchange(deputy->ready, ready) != ready;
  }
}

void HotRegionBalancer::adopt(WorkerNumber worker, uint32_t region) {
  if (region >= forwarded_.size()) return;
  std::vector<Deputy>& deputies = deputies_[region];
  if (std::ranges::count(deputies, worker, &Deputy::worker) == 0) deputies.push_back({worker});
}

template <typename Predicate>
void HotRegionBalancer::dismiss_if(Predicate predicate) {
  for (auto next = deputies_.begin(); next != deputies_.end();) {
    const uint32_t region = next->first;
    changed_ |=
        std::erase_if(next->second, [&](Deputy one) { return predicate(region, one.worker); }) > 0;
    next = next->second.empty() ? deputies_.erase(next) : std::next(next);
  }
}

void HotRegionBalancer::forget_worker(WorkerNumber worker) {
  dismiss_if([&](uint32_t, WorkerNumber deputy) { return deputy == worker; });
}

void HotRegionBalancer::set_view(const std::string& view) {
  if (FERRY_TRIES("nofade")) return;
  if (std::exchange(view_, view) != view) fade(kFadingOfAView);
}

bool HotRegionBalancer::review(const Farm& farm, Instant now) {
  dismiss_if([&](uint32_t, WorkerNumber deputy) {
    return !std::ranges::binary_search(farm.candidates, deputy);
  });
  const Duration period = traffic_period(farm.candidates.size());
  if (is_listening_) {
    if (now - last_deal_ < 2 * period) return false;
    is_listening_ = false;
    changed_ = true;
  }
  if (heard_rays_ && now - last_deal_ >= period) {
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

void HotRegionBalancer::deal(const Farm& farm) {
  if (FERRY_TRIES("nodeputies")) return;
  price_regions(farm);
  dismiss_if(
      [&](uint32_t region, WorkerNumber) { return forwarded_[region] < warm_rays(farm) / 8; });
  double busy = 0;
  for (const auto& entry : hosts_) busy += entry.second.busy;
  const double all = max(std::accumulate(time_.begin(), time_.end(), 0.0), kBearable * busy);
  const double fair = max(1.0, all / static_cast<double>(max<size_t>(farm.candidates.size(), 1)));
  Burdens burdens = weigh(farm);
  hand_back(farm, fair, burdens);
  unburden(farm, fair, burdens);
  appoint(farm, fair, burdens);
  fade(kFading);
}

void HotRegionBalancer::fade(double factor) {
  const auto lower = [&](double& figure) { figure = figure < 1 ? 0 : figure * factor; };
  std::ranges::for_each(forwarded_, lower);
  for (auto& [worker, host] : hosts_) {
    for (double* figure : {&host.busy, &host.guest_time, &host.guests}) lower(*figure);
  }
}

std::vector<WorkerNumber> HotRegionBalancer::takers_of(uint32_t region, const Farm& farm) const {
  std::vector<WorkerNumber> takers;
  if (const auto found = deputies_.find(region); found != deputies_.end()) {
    for (const Deputy& deputy : found->second) {
      if (deputy.ready) takers.push_back(deputy.worker);
    }
  }
  if (takers.empty()) takers.push_back(farm.servers[region]);
  return takers;
}

// A ray is taken to cost what the average one does on the worker that it goes to.
void HotRegionBalancer::price_regions(const Farm& farm) {
  for (uint32_t region = 0; region < fresh_.size(); ++region) {
    if (fresh_[region] == 0) continue;
    const std::vector<WorkerNumber> takers = takers_of(region, farm);
    for (const WorkerNumber taker : takers)
      hosts_[taker].guests += fresh_[region] / static_cast<double>(takers.size());
    forwarded_[region] += std::exchange(fresh_[region], 0);
  }
  for (uint32_t region = 0; region < time_.size(); ++region) {
    time_[region] = 0;
    if (forwarded_[region] == 0) continue;
    const std::vector<WorkerNumber> takers = takers_of(region, farm);
    const double rays = forwarded_[region] / static_cast<double>(takers.size());
    for (const WorkerNumber taker : takers) {
      time_[region] += rays * hosts_[taker].guest_time / max(hosts_[taker].guests, rays);
    }
  }
}

HotRegionBalancer::Burdens HotRegionBalancer::weigh(const Farm& farm) const {
  Burdens burdens;
  for (const WorkerNumber worker : farm.candidates) burdens[worker] = {};
  for (uint32_t region = 0; region < time_.size(); ++region) {
    if (const auto found = deputies_.find(region); found != deputies_.end()) {
      for (const Deputy& deputy : found->second) {
        burdens[deputy.worker].time += time_[region] / static_cast<double>(found->second.size());
        ++burdens[deputy.worker].duties;
      }
    } else if (const auto server = burdens.find(farm.servers[region]); server != burdens.end()) {
      server->second.time += time_[region];
    }
  }
  return burdens;
}

void HotRegionBalancer::hand_back(const Farm& farm, double fair, Burdens& burdens) {
  changed_ |= 0 < std::erase_if(deputies_, [&](const auto& entry) {
                const double time = time_[entry.first];
                const auto server = burdens.find(farm.servers[entry.first]);
                if (server == burdens.end() || server->second.time + time > kEasy * fair)
                  return false;
                server->second.time += time;
                for (const Deputy& deputy : entry.second) {
                  burdens[deputy.worker].time -= time / static_cast<double>(entry.second.size());
                  --burdens[deputy.worker].duties;
                }
                return true;
              });
}

// Takes warm regions from each swamped worker until it has a fair share, and leaves them vacant.
void HotRegionBalancer::unburden(const Farm& farm, double fair, Burdens& burdens) {
  std::set<WorkerNumber> swamped;
  for (const auto& [worker, burden] : burdens) {
    if (burden.time > kUnfair * fair) swamped.insert(worker);
  }
  const auto gives_up = [&](WorkerNumber worker, double time) {
    if (!swamped.contains(worker) || burdens[worker].time <= fair) return false;
    burdens[worker].time -= time;
    return true;
  };
  for (uint32_t region = 0; region < forwarded_.size(); ++region) {
    if (forwarded_[region] < warm_rays(farm)) continue;
    if (const auto found = deputies_.find(region); found != deputies_.end()) {
      const double time = time_[region] / static_cast<double>(found->second.size());
      changed_ |=
          std::erase_if(found->second, [&](Deputy one) { return gives_up(one.worker, time); }) > 0;
    } else if (gives_up(farm.servers[region], time_[region])) {
      deputies_[region] = {};
    }
  }
}

// Regions are numbered along the partition. So a deputy that is filled before the next is chosen
// gets neighbours, and a ray that comes for one often finds its next there too.
void HotRegionBalancer::appoint(const Farm& farm, double fair, Burdens& burdens) {
  const uint64_t most_duties =
      farm.replica_bytes / kDutyShare / max<uint64_t>(farm.region_bytes, 1);
  auto chosen = burdens.end();
  for (auto& entry : deputies_) {
    const uint32_t region = entry.first;
    std::vector<Deputy>& deputies = entry.second;
    const size_t wanted = 1 + static_cast<size_t>(time_[region] / (fair / 2));
    const auto burden_of = [&](const Burdens::value_type& one) {
      const bool fit = one.second.duties < max<uint64_t>(most_duties, 1) &&
                       one.first != farm.servers[region] &&
                       std::ranges::count(deputies, one.first, &Deputy::worker) == 0;
      return fit ? one.second.time : fair;
    };
    while (deputies.size() < wanted) {
      if (chosen == burdens.end() || burden_of(*chosen) >= fair) {
        chosen = std::ranges::min_element(burdens, {}, burden_of);
      }
      if (chosen == burdens.end() || burden_of(*chosen) >= fair) break;
      deputies.push_back({chosen->first});
      chosen->second.time += time_[region] / static_cast<double>(wanted);
      ++chosen->second.duties;
      changed_ = true;
    }
  }
  std::erase_if(deputies_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace ferry
