#pragma once

#include <vector>

#include "geometry/triangle.h"
#include "scene/scene_map.h"
#include "scene/step_queue.h"

namespace ferry {

// The sites that a ray crosses, each once, in the order of (entry distance, site). That order is a
// pure function of the ray and the map, so a ray in flight needs no stack: the next machine works
// it out again, and skips to the site that the ray names. Reuse one for many rays.
class Itinerary {
 public:
  // The map and the ray must outlive the walk.
  void start(const SceneMap& map, const TriangleRay& ray) {
    map_ = &map;
    ray_ = &ray;
    steps_.clear();
    instance_nodes_.clear();
    visited_.clear();
    entry_ = 0;
    due_[0] = 0;
    due_count_ = map.world_targets_.empty() ? 0 : 1;
  }

  // The next site that the ray enters at or before `limit`, or kNoSite. The limit may only fall.
  Site next(float limit);

  // The rest is `next` in steps, for a caller that interleaves rays. `open` while a node is due,
  // and then `choose`; if no node is due after that either, `arrive`. Only `arrive` branches.
  bool is_node_due() const { return due_count_ != 0; }
  void open(float limit);
  void choose(float limit);
  // False if the steps must go on.
  bool arrive(float limit, Site& site);

 private:
  struct InstanceNode {
    uint32_t instance;
    uint32_t node;
  };

  void open_in_instance(InstanceNode place, float limit);

  const SceneMap* map_ = nullptr;
  const TriangleRay* ray_ = nullptr;
  float entry_ = 0;  // Of the step last chosen.
  uint32_t due_count_ = 0;
  StepQueue steps_;
  std::vector<Site> visited_;
  std::vector<InstanceNode> instance_nodes_;
  // Nodes of the world that the ray enters at `entry_`. The first is the target last chosen.
  std::array<uint32_t, kMaxBvhDepth * BvhNode::kWidth> due_;
};

// A child's rounded box may stick out of its parent's, so it is never entered before the parent.
// Nodes that are entered with their parent, as all are that hold the ray's origin, would be next
// in any case, and so skip the queue.
inline void Itinerary::open(float limit) {
  static_assert(SceneMap::kToWorldNode == 0);
  const uint32_t others = due_count_ - 1;
  const uint32_t index = due_[others];
  const CrossedChildren crossed = cross_children(map_->nodes_[index], ray_->slab, limit);
  const __m256i targets = load_words(map_->world_targets_[index].of_lane.data());
  const __m256i is_node = _mm256_cmpeq_epi32(
      _mm256_min_epu32(targets, _mm256_set1_epi32(SceneMap::kToInstance - 1)), targets);
  const Float8 entry = broadcast(entry_);
  const uint32_t at_once = less_equal(crossed.entries, entry) & mask_of(is_node);
  steps_.push(max8(crossed.entries, entry), targets, crossed.mask() & ~at_once);
  due_count_ = others + store_lanes(targets, crossed.mask() & at_once, &due_[others]);
}

inline void Itinerary::choose(float limit) {
  const auto [target, entry] = steps_.pop();
  entry_ = entry;
  due_[0] = target;
  due_count_ = uint32_t{target < SceneMap::kToInstance} & uint32_t{entry <= limit};
}

}  // namespace ferry
