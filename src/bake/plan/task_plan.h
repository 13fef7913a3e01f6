#pragma once

#include <optional>

#include "bake/bake_task.h"
#include "scene/scene_index.h"

namespace ferry {

// A scene as a list of tasks for other machines, and the way to join what they give. The defaults
// suit tasks that have no chunks.
class TaskPlan {
 public:
  // These two are called from many threads.
  using TakeChunk = std::function<void(size_t task, Bytes chunk)>;
  using TaskSent = std::function<void(size_t task)>;
  using IsNeeded = std::function<bool(size_t task)>;

  virtual ~TaskPlan() = default;

  // Neighbours in space are neighbours here. Some tasks may be empty, and some images unread.
  virtual const std::vector<BakeTask>& tasks() const = 0;
  // These two are for messages.
  virtual std::string source_name() const = 0;
  virtual std::string describe(size_t task) const = 0;
  // Returns a cell that uses this image. The image is best baked on that cell's worker, where it
  // will be kept.
  virtual std::optional<size_t> user_of(size_t /*image*/) const { return std::nullopt; }

  // Hands over the chunks that one share of the files has for the wanted tasks, other than images.
  // It calls `sent` after the last one of each task for which the share has any.
  virtual void send_geometry(uint32_t /*share*/, std::span<const size_t> /*wanted*/,
                             const TakeChunk&, const TaskSent& /*sent*/) {}
  // Hands over the wanted images that are in the share, and calls `sent` after each one's last
  // chunk. It first asks `is_needed`, once the image's task is no longer unread.
  virtual void send_images(uint32_t /*share*/, std::span<const size_t> /*wanted*/, const IsNeeded&,
                           const TakeChunk&, const TaskSent& /*sent*/) {}
  // Completes the tasks of the images that another reader, or an earlier push, has read.
  virtual void learn_of_images() {}

  // Takes one part for each task.
  virtual SceneDescription join(std::span<const ScenePart> parts) const = 0;
};

}  // namespace ferry
