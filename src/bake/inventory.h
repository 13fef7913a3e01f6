#pragma once

#include "bake/light_table.h"
#include "bake/survey.h"
#include "scene/scene_index.h"

namespace ferry {

// Gathers what a scene's index has beside regions and textures: the counts, the light table and the
// hull. It is shown the prototypes' triangles, and then the world, each once, in
// any order and from many threads. The images must have been loaded.
class Inventory {
 public:
  Inventory(Survey& survey, BakeBudget& budget);

  // It need not be shown the others.
  bool has_lights(AssetKey prototype) const { return prototype_lights_.contains(prototype); }
  template <typename T>
  void add(AssetKey prototype, std::span<const T> triangles) {
    if (const auto table = prototype_lights_.find(prototype); table != prototype_lights_.end())
      table->second.add(triangles, survey_.materials, survey_.images);
  }
  void close_prototypes();

  // In scene space, and not collapsed.
  template <LoosePrimitive T>
  void add(std::span<const T> primitives) {
    triangles_ += primitives.size();
    add_opening_bounds(primitives);
    if (survey_.counts().emissive_triangles == 0) return;
    emissive_triangles_ += std::ranges::count_if(
        primitives, [&](const T& one) { return emits(survey_.materials[one.material]); });
    if constexpr (kCanBeTableLight<T>) lights_->add(primitives, survey_.materials, survey_.images);
  }
  void add(std::span<const Instance> instances);
  void add(std::span<const MovingInstance> instances);
  // As the source gave it. It is shown settled as well.
  void add(const UnplacedInstance& instance);
  // Counts triangles that another process read. None of them may emit or drift.
  void count(uint64_t triangles, const Box& bounds) {
    triangles_ += triangles;
    if (survey_.drifts()) opening_bounds_.add(bounds);
  }

  // It has no regions and no shots, and its only assets are the shots' images.
  SceneDescription finish();

 private:
  uint64_t light_share() const;
  static Box opening_box(const auto& still) { return box_of(still); }
  static Box opening_box(const LooseMovingTriangle& triangle) { return own_box(triangle.corners); }
  static Box opening_box(LooseSegment segment) {
    segment.points[1] = segment.points[0];
    return is_collapsed(segment) ? Box{} : box_of(segment);
  }
  template <typename T>
  void add_opening_bounds(std::span<const T> items) {
    if (!survey_.drifts()) return;
    Box bounds;
    for (const T& item : items) bounds.add(opening_box(item));
    const std::lock_guard lock(mutex_);
    opening_bounds_.add(bounds);
  }

  Survey& survey_;
  BakeBudget& budget_;
  std::map<AssetKey, LightTable> prototype_lights_;
  uint64_t prototype_light_memory_ = 0;
  std::optional<LightTable> lights_;
  std::mutex mutex_;  // For the next.
  Box opening_bounds_;
  std::atomic<uint64_t> triangles_ = 0;
  std::atomic<uint64_t> emissive_triangles_ = 0;
  std::unique_ptr<SceneHull> set_hull_ = survey_.begin_hull(false);
  std::unique_ptr<SceneHull> action_hull_ = survey_.begin_hull(true);
};

}  // namespace ferry
