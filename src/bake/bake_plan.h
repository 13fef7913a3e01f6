#pragma once

#include "bake/bake_options.h"
#include "bake/cell_tree.h"
#include "bake/inventory.h"
#include "bake/scene_sink.h"
#include "bake/task_plan.h"

namespace ferry {

// A bake as tasks for other machines. Joined, their parts are exactly what the Baker gives. But
// where the Baker keeps the scene on disk, this keeps none of it, and reads the source again for
// each step: to survey it, to sample it, to sum up each task, and to send those that are wanted.
// It works on the threads of the calling TBB arena. See journal/baking-on-the-farm.md.
class BakePlan final : public TaskPlan {
 public:
  enum class Step { kSurveying, kSampling, kSumming, kSending };

  struct Source {
    std::string name;  // For messages.
    // Must give the same scene every time. If it does not, some step throws BadInput.
    std::function<void(SceneSink&)> pour;
    std::filesystem::path scratch;  // For the importer.
    // From many threads. The fraction is of the step, and zero while surveying.
    std::function<void(Step, double)> on_progress = [](Step, double) {};
  };

  // Cells are cut to fit `task_memory` if they can be.
  BakePlan(Source source, const BakeOptions& options, uint64_t task_memory, BlobSink& shot_images);

  const std::vector<BakeTask>& tasks() const override { return tasks_; }
  std::string source_name() const override { return source_.name; }
  std::string describe(size_t task) const override;
  void send(std::span<const size_t> wanted, const TakeChunk& take, const TaskSent& sent) override;
  // The result lacks only its shots.
  SceneDescription join(std::span<const ScenePart> parts) const override;

 private:
  // The world, or a prototype.
  struct Space {
    size_t first_task;
    std::optional<CellTree> tree;  // None for a whole prototype.
  };
  class Pass;

  // These take items that are in their own space, and the key of that, which is zero for the world.
  using TakeTriangles = std::function<void(AssetKey, std::span<const LooseTriangle>)>;
  using TakeInstance = std::function<void(const Instance&)>;
  void read(Step step, const TakeTriangles& triangles, const TakeInstance& instance);
  // Calls `take(task, item)` for each task that gets an item.
  template <typename Take>
  void deal(Step step, Inventory* inventory, const Take& take);

  uint64_t ample_items(uint64_t task_memory) const;
  void add_image_tasks();
  void divide(uint64_t task_memory, Inventory& inventory);
  void add_space(AssetKey key, std::optional<CellTree> tree);
  void sum_up(Inventory& inventory);
  void send_items(std::span<const size_t> wanted, const TakeChunk& take, const TaskSent& sent);
  void send_images(std::span<const size_t> wanted, const TakeChunk& take, const TaskSent& sent);

  Source source_;
  BakeOptions options_;
  BakeBudget budget_;
  Survey survey_;
  std::map<AssetKey, Space> spaces_;
  std::vector<BakeTask> tasks_;
  std::vector<AssetKey> subjects_;  // Each task's space or image.
  ScenePart rest_;                  // All that comes from no task.
};

}  // namespace ferry
