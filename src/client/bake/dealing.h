#pragma once

#include <map>

#include "bake/plan/task_plan.h"
#include "protocol/api.pb.h"

// Which worker bakes which task.
namespace ferry {

// The worker for each task.
using Dealt = std::map<size_t, uint32_t>;

uint64_t memory_lent(const pb::BakerInfo& baker, const BakeTask& task);

// Gives each task of a kind to a worker, in runs of neighbours. `made` has the weight of those that
// each has baked already, and the rest are dealt so that all end up even by their memory. So a cell
// that was edited goes back to the worker that had it.
Dealt deal_tasks(std::span<const BakeTask> tasks, std::span<const size_t> wanted,
                 std::span<const pb::BakerInfo> bakers, const std::map<uint32_t, uint64_t>& made);

// Deals the wanted tasks, but for any that no baker can run. `made` has the tasks that are baked.
// Blobs mostly stay where they are baked, so cells are dealt evenly by themselves, and an image
// goes to the worker of a cell that uses it.
Dealt deal_round(const TaskPlan& plan, std::span<const size_t> wanted,
                 std::span<const pb::BakerInfo> bakers, const Dealt& made);

}  // namespace ferry
