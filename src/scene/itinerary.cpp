#include "scene/itinerary.h"

#include <algorithm>

namespace ferry {

// A child's rounded box may stick out of its parent's, so it is never entered before the parent.
// Nodes that are entered with their parent, as all are that hold the ray's origin, would be next
// in any case, and so skip the queue. They go breadth first, so that the work on siblings overlaps.
void Itinerary::open_in_world(uint32_t node, float entry, float limit) {
  static_assert(SceneMap::kToWorldNode == 0);
  due_[0] = node;
  for (size_t first = 0, end = 1; first < end; ++first) {
    if (due_.size() < end + BvhNode::kWidth) due_.resize(2 * due_.size());
    const uint32_t index = due_[first];
    CrossedChildren crossed;
    cross_children(map_->nodes_[index], ray_->slab, limit, crossed);
    const Float8 entries = _mm256_load_ps(crossed.entry.data());
    const SceneMap::Targets& targets = map_->world_targets_[index];
    const __m256i words = load_words(targets.of_lane.data());
    const __m256i is_node = _mm256_cmpeq_epi32(
        _mm256_min_epu32(words, _mm256_set1_epi32(SceneMap::kToInstance - 1)), words);
    const uint32_t at_once =
        less_equal(entries, broadcast(entry)) & _mm256_movemask_ps(_mm256_castsi256_ps(is_node));
    steps_.push(max8(entries, broadcast(entry)), words, crossed.mask & ~at_once);
    end += store_lanes(words, crossed.mask & at_once, &due_[end]);
  }
}

void Itinerary::open_in_instance(InstanceNode place, float entry, float limit) {
  const SceneMap::PlacedTree& placed = map_->instances_[place.instance];
  const SceneMap::Tree& tree = map_->trees_[placed.tree];
  const Interval inside = ray_->slab.cross(placed.instance.bounds);
  if (inside.empty()) return;

  CrossedChildren crossed;
  cross_children(map_->nodes_[tree.first_node + place.node],
                 SlabRay(placed.instance.in_object_space(ray_->ray)), inside.unclamped_limit(limit),
                 crossed);
  const uint32_t mask = crossed.mask;
  SceneMap::Targets targets;
  while (crossed.mask != 0) {
    const int lane = crossed.pop();
    const BvhLink link = crossed.link[lane];
    crossed.entry[lane] = max(entry, inside.clamp(crossed.entry[lane]));
    if (link.is_leaf()) {
      targets.of_lane[lane] =
          SceneMap::kToSite + placed.first_site + map_->items_[tree.first_item + link.index()];
    } else {
      targets.of_lane[lane] =
          SceneMap::kToInstanceNode + static_cast<uint32_t>(instance_nodes_.size());
      instance_nodes_.push_back({place.instance, link.index()});
    }
  }
  steps_.push(_mm256_load_ps(crossed.entry.data()), load_words(targets.of_lane.data()), mask);
}

void Itinerary::start(const SceneMap& map, const TriangleRay& ray) {
  map_ = &map;
  ray_ = &ray;
  steps_.clear();
  instance_nodes_.clear();
  visited_.clear();
  if (!map.world_targets_.empty()) open_in_world(0, 0, kInfinity);
}

Site Itinerary::next(float limit) {
  while (!steps_.empty()) {
    const auto [target, entry] = steps_.pop();
    if (entry > limit) break;
    if (target < SceneMap::kToInstance) {
      open_in_world(target - SceneMap::kToWorldNode, entry, limit);
    } else if (target < SceneMap::kToInstanceNode) {
      open_in_instance({target - SceneMap::kToInstance, 0}, entry, limit);
    } else if (target < SceneMap::kToSite) {
      open_in_instance(instance_nodes_[target - SceneMap::kToInstanceNode], entry, limit);
    } else if (const Site site = target - SceneMap::kToSite;
               std::ranges::find(visited_, site) == visited_.end()) {
      visited_.push_back(site);
      return site;
    }
  }
  return kNoSite;
}

}  // namespace ferry
