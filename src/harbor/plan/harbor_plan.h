#pragma once

#include "bake/plan/task_plan.h"
#include "harbor/harbor.h"

namespace ferry {

// A harbor as bake tasks, one for each part. The tasks have no chunks, so a client can have a farm
// make a harbor of any size and send it almost nothing.
class HarborPlan final : public TaskPlan {
 public:
  // Throws BadInput, as Harbor does.
  explicit HarborPlan(const HarborOptions& options);

  const std::vector<BakeTask>& tasks() const override { return tasks_; }
  std::string source_name() const override { return "the harbor"; }
  std::string describe(size_t) const override { return "a part of the harbor"; }
  // The result has the harbor's shots.
  SceneDescription join(std::span<const ScenePart> parts) const override;

 private:
  Harbor harbor_;
  std::vector<BakeTask> tasks_;
};

// Runs the tasks of any HarborPlan.
Generator harbor_generator();

}  // namespace ferry
