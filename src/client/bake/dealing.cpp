#include "client/bake/dealing.h"

namespace ferry {
namespace {

bool can_run(const pb::BakerInfo& baker, const BakeTask& task) {
  return task.memory() <= memory_lent(baker, task);
}

// Deals the cells, or else all the other tasks, that have no worker yet.
void deal_kind(bool of_cells, std::span<const BakeTask> tasks, std::span<const size_t> wanted,
               std::span<const pb::BakerInfo> bakers, Dealt& workers) {
  const auto is_meant = [&](size_t task) {
    return (tasks[task].kind == BakeTask::Kind::kCell) == of_cells;
  };
  std::map<uint32_t, uint64_t> load;
  for (const auto& [task, worker] : workers) {
    if (is_meant(task)) load[worker] += tasks[task].weight();
  }
  std::vector<size_t> meant;
  std::ranges::copy_if(wanted, std::back_inserter(meant),
                       [&](size_t task) { return is_meant(task) && !workers.contains(task); });
  std::vector<pb::BakerInfo> able;
  std::ranges::copy_if(bakers, std::back_inserter(able), [&](const pb::BakerInfo& baker) {
    return std::ranges::any_of(meant, [&](size_t task) { return can_run(baker, tasks[task]); });
  });
  if (!able.empty()) workers.merge(deal_tasks(tasks, meant, able, load));
}

}  // namespace

uint64_t memory_lent(const pb::BakerInfo& baker, const BakeTask& task) {
  return task.kind == BakeTask::Kind::kGenerated ? baker.idle_memory() : baker.task_memory();
}

Dealt deal_tasks(std::span<const BakeTask> tasks, std::span<const size_t> wanted,
                 std::span<const pb::BakerInfo> bakers, const std::map<uint32_t, uint64_t>& made) {
  const auto has_made = [&](const pb::BakerInfo& baker) {
    return static_cast<double>(made.contains(baker.worker()) ? made.at(baker.worker()) : 0);
  };
  double to_deal = 0;
  for (const size_t task : wanted) to_deal += static_cast<double>(tasks[task].weight());
  double total = to_deal;
  double memory = 0;
  for (const pb::BakerInfo& baker : bakers) {
    total += has_made(baker);
    memory += static_cast<double>(baker.task_memory());
  }
  std::vector<double> reach;  // The sum of what the bakers up to each one lack.
  for (const pb::BakerInfo& baker : bakers) {
    const double share = total * static_cast<double>(baker.task_memory()) / memory;
    reach.push_back((reach.empty() ? 0 : reach.back()) + max(0.0, share - has_made(baker)));
  }

  Dealt workers;
  double dealt = 0;
  for (const size_t task : wanted) {
    const auto weight = static_cast<double>(tasks[task].weight());
    const size_t turn =
        std::ranges::lower_bound(reach, (dealt + weight / 2) / to_deal * reach.back()) -
        reach.begin();
    dealt += weight;
    for (size_t step = 0; step < bakers.size() && !workers.contains(task); ++step) {
      const pb::BakerInfo& baker = bakers[(turn + step) % bakers.size()];
      if (can_run(baker, tasks[task])) workers[task] = baker.worker();
    }
  }
  return workers;
}

Dealt deal_round(const TaskPlan& plan, std::span<const size_t> wanted,
                 std::span<const pb::BakerInfo> bakers, const Dealt& made) {
  Dealt workers = made;
  deal_kind(true, plan.tasks(), wanted, bakers, workers);
  for (const size_t task : wanted) {
    const std::optional<size_t> user =
        plan.tasks()[task].is_image() ? plan.user_of(task) : std::nullopt;
    if (!user || !workers.contains(*user)) continue;
    const auto baker = std::ranges::find(bakers, workers.at(*user), &pb::BakerInfo::worker);
    if (baker != bakers.end() && can_run(*baker, plan.tasks()[task]))
      workers[task] = baker->worker();
  }
  deal_kind(false, plan.tasks(), wanted, bakers, workers);
  std::erase_if(workers, [&](const auto& entry) { return made.contains(entry.first); });
  return workers;
}

}  // namespace ferry
