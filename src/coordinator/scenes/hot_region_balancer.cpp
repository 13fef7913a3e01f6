#include "coordinator/scenes/hot_region_balancer.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/knob.h"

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
// An overloaded server gives a region up once its rays would pay for this much of a copy.
constexpr double kWarm = 0.25;
// An assignment lasts until its rays are this many times fewer than those that earned it.
constexpr double kLoyalty = 8;
// Regions whose numbers differ by no more than this are likely to be neighbours in the scene.
constexpr uint32_t kNeighbourhood = 16;

double warm_rays(const HotRegionBalancer::Farm& farm) {
  return kWarm * static_cast<double>(farm.region_bytes) / kRentBytes;
}

// The rays from one row that pay for a copy in that row.
double row_price(const HotRegionBalancer::Farm& farm) {
  return FERRY_KNOB(ROW_PRICE, 1) * static_cast<double>(farm.region_bytes) / kRentBytes;
}

uint64_t most_assigned(const HotRegionBalancer::Farm& farm) {
  return max<uint64_t>(farm.replica_bytes / kAssignedShare / max<uint64_t>(farm.region_bytes, 1), 1);
}

}  // namespace

void HotRegionBalancer::hear(WorkerNumber worker, const pb::Traffic& traffic) {
  const uint32_t row = row_of(worker);
  while (forwarded_by_row_.size() <= row) forwarded_by_row_.emplace_back(forwarded_.size());
  for (int i = 0; i < min(traffic.regions_size(), traffic.forwarded_size()); ++i) {
    const uint32_t region = traffic.regions(i);
    if (region >= forwarded_.size()) continue;
    fresh_[region] += traffic.forwarded(i);
    forwarded_by_row_[row][region] += static_cast<float>(traffic.forwarded(i));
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

double HotRegionBalancer::rays_from(uint32_t row, uint32_t region) const {
  return row < forwarded_by_row_.size() ? forwarded_by_row_[row][region] : 0;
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
  const bool has_changed = changed_;
  changed_ = false;
  return has_changed;
}

bool HotRegionBalancer::has_ready_assignee() const {
  return std::ranges::any_of(assignees_, [](const auto& entry) {
    return std::ranges::any_of(entry.second, &Assignee::ready);
  });
}

pb::ReplicaAssignments HotRegionBalancer::plan_for(WorkerNumber worker) const {
  const auto is_near = [&](Assignee one) { return row_of(one.worker) == row_of(worker); };
  pb::ReplicaAssignments plan;
  for (const auto& [region, assignees] : assignees_) {
    const bool needs_others =
        std::ranges::none_of(assignees, [&](Assignee one) { return one.ready && is_near(one); });
    for (const Assignee& assignee : assignees) {
      if (!is_near(assignee) && !(needs_others && assignee.ready)) continue;
      plan.add_regions(region);
      plan.add_assignees(assignee.worker);
      plan.add_ready(assignee.ready);
    }
  }
  return plan;
}

void HotRegionBalancer::deal(const Farm& farm) {
  price_regions(farm);
  unassign_if(
      [&](uint32_t region, WorkerNumber) { return forwarded_[region] < warm_rays(farm) / kLoyalty; });
  double busy = 0;
  for (const auto& entry : hosts_) busy += entry.second.busy;
  const double all = max(std::accumulate(time_.begin(), time_.end(), 0.0), kBearable * busy);
  const double fair = max(1.0, all / static_cast<double>(max<size_t>(farm.candidates.size(), 1)));
  Loads loads = weigh(farm);
  hand_back(farm, fair, loads);
  take_from_overloaded(farm, fair, loads);
  assign(farm, fair, loads);
  if (forwarded_by_row_.size() > 1) {
    loads = weigh(farm);
    for (uint32_t row = 0; row < forwarded_by_row_.size(); ++row)
      assign_in_row(row, farm, fair, loads);
  }
  fade(kFading);
}

void HotRegionBalancer::fade(double factor) {
  const auto lower = [&]<typename Figure>(Figure& figure) {
    figure = figure < 1 ? 0 : figure * static_cast<Figure>(factor);
  };
  std::ranges::for_each(forwarded_, lower);
  for (std::vector<float>& row : forwarded_by_row_) std::ranges::for_each(row, lower);
  for (auto& [worker, host] : hosts_) {
    for (double* figure : {&host.busy, &host.guest_time, &host.guests}) lower(*figure);
  }
}

// The assignees of a row divide that row's rays, and all of them divide the rays of other rows.
std::vector<HotRegionBalancer::Share> HotRegionBalancer::shares_of(uint32_t region,
                                                                   const Farm& farm,
                                                                   Counting counting) const {
  std::vector<Share> shares;
  if (const auto found = assignees_.find(region); found != assignees_.end()) {
    for (const Assignee& assignee : found->second) {
      if (assignee.ready || counting == Counting::kAllAssignees) shares.push_back({assignee.worker});
    }
  }
  if (shares.empty()) return {{farm.servers[region], 1}};

  double all = 1;
  for (const std::vector<float>& row : forwarded_by_row_) all += row[region];
  double rest = 1;
  for (Share& share : shares) {
    const uint32_t row = row_of(share.worker);
    const auto in_row =
        std::ranges::count(shares, row, [&](const Share& other) { return row_of(other.worker); });
    share.part = rays_from(row, region) / all / static_cast<double>(in_row);
    rest -= share.part;
  }
  for (Share& share : shares) share.part += rest / static_cast<double>(shares.size());
  return shares;
}

// A ray is taken to cost what the average one does on the worker that it goes to.
void HotRegionBalancer::price_regions(const Farm& farm) {
  for (uint32_t region = 0; region < fresh_.size(); ++region) {
    if (fresh_[region] == 0) continue;
    for (const auto [taker, part] : shares_of(region, farm, Counting::kReadyAssignees))
      hosts_[taker].guests += fresh_[region] * part;
    forwarded_[region] += std::exchange(fresh_[region], 0);
  }
  for (uint32_t region = 0; region < time_.size(); ++region) {
    time_[region] = 0;
    if (forwarded_[region] == 0) continue;
    for (const auto [taker, part] : shares_of(region, farm, Counting::kReadyAssignees)) {
      const double rays = forwarded_[region] * part;
      time_[region] += rays * hosts_[taker].guest_time / max(max(hosts_[taker].guests, rays), 1.0);
    }
  }
}

HotRegionBalancer::Loads HotRegionBalancer::weigh(const Farm& farm) const {
  Loads loads;
  for (const WorkerNumber worker : farm.candidates) loads[worker] = {};
  for (uint32_t region = 0; region < time_.size(); ++region) {
    if (time_[region] > 0 || assignees_.contains(region)) charge(region, 1, farm, loads);
  }
  return loads;
}

// Adds the region to the loads of those who are to take its rays, or takes it off them.
void HotRegionBalancer::charge(uint32_t region, int sign, const Farm& farm, Loads& loads) const {
  for (const auto [taker, part] : shares_of(region, farm, Counting::kAllAssignees)) {
    const auto load = loads.find(taker);
    if (load == loads.end()) continue;
    load->second.time += sign * part * time_[region];
    if (taker != farm.servers[region]) load->second.assigned += sign;
  }
}

// A server with time to spare gets a region back, unless some row still pays for its copy.
void HotRegionBalancer::hand_back(const Farm& farm, double fair, Loads& loads) {
  for (auto next = assignees_.begin(); next != assignees_.end();) {
    const auto entry = next++;
    const uint32_t region = entry->first;
    const auto server = loads.find(farm.servers[region]);
    if (server == loads.end() || server->second.time + time_[region] > kEasy * fair) continue;
    const auto is_paid_for = [&](Assignee one) {
      const uint32_t row = row_of(one.worker);
      return row != row_of(server->first) && rays_from(row, region) >= row_price(farm) / kLoyalty;
    };
    if (std::ranges::any_of(entry->second, is_paid_for)) continue;
    charge(region, -1, farm, loads);
    assignees_.erase(entry);
    charge(region, 1, farm, loads);
    changed_ = true;
  }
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
      for (const auto [taker, part] : shares_of(region, farm, Counting::kAllAssignees)) {
        if (!gives_up(taker, part * time_[region])) continue;
        std::erase_if(found->second, [worker = taker](Assignee one) { return one.worker == worker; });
        changed_ = true;
      }
    } else if (gives_up(farm.servers[region], time_[region])) {
      assignees_[region] = {};
    }
  }
}

// Regions are numbered along the partition. So an assignee that is filled before the next is chosen
// gets neighbours, and a ray that comes for one often finds its next there too.
void HotRegionBalancer::assign(const Farm& farm, double fair, Loads& loads) {
  auto chosen = loads.end();
  for (auto& entry : assignees_) {
    const uint32_t region = entry.first;
    std::vector<Assignee>& assignees = entry.second;
    const size_t wanted = 1 + static_cast<size_t>(time_[region] / (fair / 2));
    const auto load_of = [&](const Loads::value_type& one) {
      const bool fit = one.second.assigned < most_assigned(farm) &&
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

// A region goes to the worker that has the last one before it, if that is a neighbour, or else to
// the least loaded. Half of each worker's room is left for relieving overloaded servers.
void HotRegionBalancer::assign_in_row(uint32_t row, const Farm& farm, double fair, Loads& loads) {
  const auto first = loads.lower_bound(static_cast<WorkerNumber>(row * grid_columns_));
  const auto end = loads.lower_bound(static_cast<WorkerNumber>((row + 1) * grid_columns_));
  auto chosen = end;
  uint32_t last_region = 0;
  for (uint32_t region = 0; region < forwarded_.size(); ++region) {
    if (rays_from(row, region) < row_price(farm)) continue;
    if (region - last_region > kNeighbourhood) chosen = end;
    last_region = region;
    const std::vector<Share> shares = shares_of(region, farm, Counting::kAllAssignees);
    const auto near =
        std::ranges::find(shares, row, [&](const Share& share) { return row_of(share.worker); });
    if (near != shares.end()) {
      chosen = loads.find(near->worker);
      if (chosen == loads.end()) chosen = end;
      continue;
    }
    const double time = time_[region] * rays_from(row, region) / max(forwarded_[region], 1.0);
    const auto load_with_it = [&](const Loads::value_type& one) {
      const bool fit = one.second.assigned < most_assigned(farm) / 2 && one.first != farm.servers[region];
      return fit ? one.second.time + time : kInfinity;
    };
    if (chosen == end || load_with_it(*chosen) > fair)
      chosen = std::ranges::min_element(first, end, {}, load_with_it);
    if (chosen == end || load_with_it(*chosen) > kUnfair * fair) continue;
    charge(region, -1, farm, loads);
    assignees_[region].push_back({chosen->first});
    charge(region, 1, farm, loads);
    changed_ = true;
  }
}

}  // namespace ferry
