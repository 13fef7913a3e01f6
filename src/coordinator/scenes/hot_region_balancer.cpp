#include "coordinator/scenes/hot_region_balancer.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/x.h"
namespace ferry {
namespace {

constexpr double kFading = 0.95;  // At each deal.
constexpr double kFadingOfAView = 0.1;
// Work stealing evens out any load up to this share of a worker's time, and assignees cost hops.
constexpr double kBearable = 0.7;
// A worker gives up regions at this many times its fair load, and gets them back below the other.
constexpr double kUnfair = 1.2;
constexpr double kEasy = 0.6;
// Assigned replicas take at most one part in so many of a worker's room. It chooses the rest
// itself.
constexpr uint64_t kAssignedShare = 3;

// A region is assigned once its rays would pay for a copy, and until they fall to an eighth of
// that.
double warm_rays(const HotRegionBalancer::Farm& farm) {
  return static_cast<double>(farm.region_bytes) / farm.rent_bytes;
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
    for (const uint32_t region : traffic.assigned_at_hand()) adopt(worker, region);
  }
  for (auto& [region, assignees] : assignees_) {
    const auto assignee = std::ranges::find(assignees, worker, &Assignee::worker);
    if (assignee == assignees.end()) continue;
    const bool ready = std::ranges::count(traffic.assigned_at_hand(), region) > 0;
    if (ready != assignee->ready) changed_ = true;
    assignee->ready = ready;
  }
}

void HotRegionBalancer::adopt(WorkerNumber worker, uint32_t region) {
  if (region >= forwarded_.size()) return;
  std::vector<Assignee>& assignees = assignees_[region];
  if (std::ranges::count(assignees, worker, &Assignee::worker) == 0) assignees.push_back({worker});
}

template <typename Predicate>
void HotRegionBalancer::unassign_if(Predicate predicate) {
  for (auto next = assignees_.begin(); next != assignees_.end();) {
    const uint32_t region = next->first;
    changed_ |= std::erase_if(next->second,
                              [&](Assignee one) { return predicate(region, one.worker); }) > 0;
    next = next->second.empty() ? assignees_.erase(next) : std::next(next);
  }
}

void HotRegionBalancer::forget_worker(WorkerNumber worker) {
  unassign_if([&](uint32_t, WorkerNumber assignee) { return assignee == worker; });
}

void HotRegionBalancer::set_view(const std::string& view) {
  if (view != view_) fade(kFadingOfAView);
  view_ = view;
}

bool HotRegionBalancer::review(const Farm& farm, Instant now) {
  unassign_if([&](uint32_t, WorkerNumber assignee) {
    return !std::ranges::binary_search(farm.candidates, assignee);
  });
  const Duration period = traffic_period(KNOB(AS, 400));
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
  if (!changed_) return false;
  changed_ = false;
  plan_.Clear();
  for (const auto& [region, assignees] : assignees_) {
    for (const Assignee& assignee : assignees) {
      plan_.add_regions(region);
      plan_.add_assignees(assignee.worker);
      plan_.add_ready(assignee.ready);
    }
  }
  return true;
}

void HotRegionBalancer::deal(const Farm& farm) {
  price_regions(farm);
  unassign_if(
      [&](uint32_t region, WorkerNumber) { return forwarded_[region] < warm_rays(farm) / 8; });
  double busy = 0;
  for (const auto& entry : hosts_) busy += entry.second.busy;
  const double all = max(std::accumulate(time_.begin(), time_.end(), 0.0), KNOB(BEAR, kBearable) * busy);
  const double fair = max(1.0, all / static_cast<double>(max<size_t>(farm.candidates.size(), 1)));
  Loads loads = weigh(farm);
  hand_back(farm, fair, loads);
  take_from_overloaded(farm, fair, loads);
  assign(farm, fair, loads);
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
  if (const auto found = assignees_.find(region); found != assignees_.end()) {
    for (const Assignee& assignee : found->second) {
      if (assignee.ready) takers.push_back(assignee.worker);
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

HotRegionBalancer::Loads HotRegionBalancer::weigh(const Farm& farm) const {
  Loads loads;
  for (const WorkerNumber worker : farm.candidates) loads[worker] = {};
  for (uint32_t region = 0; region < time_.size(); ++region) {
    if (const auto found = assignees_.find(region); found != assignees_.end()) {
      for (const Assignee& assignee : found->second) {
        loads[assignee.worker].time += time_[region] / static_cast<double>(found->second.size());
        ++loads[assignee.worker].assigned;
      }
    } else if (const auto server = loads.find(farm.servers[region]); server != loads.end()) {
      server->second.time += time_[region];
    }
  }
  return loads;
}

void HotRegionBalancer::hand_back(const Farm& farm, double fair, Loads& loads) {
  changed_ |= 0 < std::erase_if(assignees_, [&](const auto& entry) {
                const double time = time_[entry.first];
                const auto server = loads.find(farm.servers[entry.first]);
                if (server == loads.end() || server->second.time + time > kEasy * fair)
                  return false;
                server->second.time += time;
                for (const Assignee& assignee : entry.second) {
                  loads[assignee.worker].time -= time / static_cast<double>(entry.second.size());
                  --loads[assignee.worker].assigned;
                }
                return true;
              });
}

// Takes warm regions from each overloaded worker until its load is fair. `assign` then places them.
void HotRegionBalancer::take_from_overloaded(const Farm& farm, double fair, Loads& loads) {
  std::set<WorkerNumber> overloaded;
  for (const auto& [worker, load] : loads) {
    if (load.time > kUnfair * fair) overloaded.insert(worker);
  }
  const auto gives_up = [&](WorkerNumber worker, double time) {
    if (!overloaded.contains(worker) || loads[worker].time <= fair) return false;
    loads[worker].time -= time;
    return true;
  };
  for (uint32_t region = 0; region < forwarded_.size(); ++region) {
    if (forwarded_[region] < warm_rays(farm)) continue;
    if (const auto found = assignees_.find(region); found != assignees_.end()) {
      const double time = time_[region] / static_cast<double>(found->second.size());
      changed_ |= std::erase_if(found->second,
                                [&](Assignee one) { return gives_up(one.worker, time); }) > 0;
    } else if (gives_up(farm.servers[region], time_[region])) {
      assignees_[region] = {};
    }
  }
}

// Regions are numbered along the partition. So an assignee that is filled before the next is chosen
// gets neighbours, and a ray that comes for one often finds its next there too.
void HotRegionBalancer::assign(const Farm& farm, double fair, Loads& loads) {
  const uint64_t most_assigned =
      farm.replica_bytes / kAssignedShare / max<uint64_t>(farm.region_bytes, 1);
  auto chosen = loads.end();
  for (auto& entry : assignees_) {
    const uint32_t region = entry.first;
    std::vector<Assignee>& assignees = entry.second;
    const size_t wanted = 1 + static_cast<size_t>(time_[region] / (fair / 2));
    const auto load_of = [&](const Loads::value_type& one) {
      const bool fit = one.second.assigned < max<uint64_t>(most_assigned, 1) &&
                       one.first != farm.servers[region] &&
                       std::ranges::count(assignees, one.first, &Assignee::worker) == 0;
      return fit ? one.second.time : fair;
    };
    while (assignees.size() < wanted) {
      if (chosen == loads.end() || load_of(*chosen) >= fair) {
        chosen = std::ranges::min_element(loads, {}, load_of);
      }
      if (chosen == loads.end() || load_of(*chosen) >= fair) break;
      assignees.push_back({chosen->first});
      chosen->second.time += time_[region] / static_cast<double>(wanted);
      ++chosen->second.assigned;
      changed_ = true;
    }
  }
  std::erase_if(assignees_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace ferry
