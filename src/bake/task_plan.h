#pragma once

#include "bake/bake_task.h"
#include "scene/scene_index.h"

namespace ferry {

// A scene as a list of tasks for other machines, and the way to join what they give.
class TaskPlan {
 public:
  // These two are called from many threads.
  using TakeChunk = std::function<void(size_t task, Bytes chunk)>;
  using TaskSent = std::function<void(size_t task)>;

  virtual ~TaskPlan() = default;

  // Neighbours in space are neighbours here. Some tasks may be empty.
  virtual const std::vector<BakeTask>& tasks() const = 0;
  // These two are for messages.
  virtual std::string source_name() const = 0;
  virtual std::string describe(size_t task) const = 0;

  // Hands over the chunks of the wanted tasks, and calls `sent` after the last chunk of each.
  virtual void send(std::span<const size_t> wanted, const TakeChunk& take,
                    const TaskSent& sent) = 0;

  // Takes one part for each task.
  virtual SceneDescription join(std::span<const ScenePart> parts) const = 0;
};

}  // namespace ferry
