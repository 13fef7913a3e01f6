#include "coordinator/replica_planner.h"

#include <set>

namespace ferry {
namespace {

constexpr Duration kReviewPeriod = 500ms;
constexpr double kLoyalty = 2;
// No copy is to carry more than this share of a worker's visits.
constexpr double kMostLoad = 0.05;

}  // namespace

void ReplicaPlanner::hear(WorkerNumber worker, const pb::Demand& demand) {
  if (demand.regions_size() != demand.visits_size() || demand.regions_size() != demand.bytes_size())
    return;
  demands_[worker] = demand;
  stale_ = true;
}

bool ReplicaPlanner::review(const Roster& roster, std::span<const WorkerNumber> servers,
                            uint64_t bytes_each, Instant now) {
  if (std::exchange(roster_revision_, roster.revision()) == roster.revision() &&
      (!stale_ || now - last_review_ < kReviewPeriod))
    return false;
  stale_ = false;
  last_review_ = now;
  std::erase_if(demands_, [&](const auto& entry) { return !roster.is_up(entry.first); });
  if (demands_.empty() && replicas_.empty()) return false;

  std::vector<Want> wants;
  std::vector<double> visits(servers.size());
  double total = 0;
  for (const auto& [worker, demand] : demands_) {
    const std::set<uint32_t> held(demand.held().begin(), demand.held().end());
    for (int i = 0; i < demand.regions_size(); ++i) {
      const uint32_t region = demand.regions(i);
      if (region >= servers.size() || servers[region] == worker) continue;
      const bool has = held.contains(region);
      visits[region] += demand.visits(i);
      total += demand.visits(i);
      wants.push_back({worker, region, demand.bytes(i),
                       demand.visits(i) * (has ? kLoyalty : 1) / max(demand.bytes(i), 1U), has});
    }
  }
  std::ranges::stable_sort(wants, std::greater(), &Want::worth);

  replicas_.clear();
  std::map<WorkerNumber, uint64_t> taken;
  std::vector<uint32_t> copies(servers.size(), 1);
  std::vector<std::vector<WorkerNumber>> holders(servers.size());
  const auto grant = [&](const Want& want) {
    if (taken[want.worker] + want.bytes > bytes_each) return false;
    taken[want.worker] += want.bytes;
    replicas_[want.worker].push_back(want.region);
    ++copies[want.region];
    if (want.held) holders[want.region].push_back(want.worker);
    return true;
  };
  const double most = kMostLoad * total / static_cast<double>(max<size_t>(demands_.size(), 1));
  std::vector<Want> rest;
  for (const Want& want : wants) {
    if (visits[want.region] / copies[want.region] <= most || !grant(want)) rest.push_back(want);
  }
  std::erase_if(rest, grant);

  detours_.clear();
  for (const Want& want : rest) {
    const std::vector<WorkerNumber>& choice = holders[want.region];
    const size_t lot = hash_of(want.worker, servers[want.region]) % (choice.size() + 1);
    if (lot < choice.size()) detours_[want.worker][want.region] = choice[lot];
  }
  return true;
}

void ReplicaPlanner::describe(WorkerNumber worker, pb::ScenePlan& plan) const {
  plan.set_planned_centrally(true);
  if (const auto found = replicas_.find(worker); found != replicas_.end()) {
    plan.mutable_replicas()->Add(found->second.begin(), found->second.end());
  }
  if (const auto found = detours_.find(worker); found != detours_.end()) {
    for (const auto& [region, holder] : found->second) (*plan.mutable_detours())[region] = holder;
  }
}

}  // namespace ferry
