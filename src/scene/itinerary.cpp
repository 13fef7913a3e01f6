#include "scene/itinerary.h"

namespace ferry {

void Itinerary::open_in_instance(uint32_t target, float limit) {
  const InstanceNode place = target < SceneMap::kToInstanceNode
                                 ? InstanceNode{target - SceneMap::kToInstance, 0}
                                 : instance_nodes_[target - SceneMap::kToInstanceNode];
  const SceneMap::PlacedTree& placed = map_->instances_[place.instance];
  const SceneMap::Tree& tree = map_->trees_[placed.tree];
  const Interval inside = ray_->slab.cross(placed.instance.bounds);
  if (inside.empty()) return;

  CrossedChildren crossed = cross_children(map_->nodes_[tree.first_node + place.node],
                                           SlabRay(placed.instance.in_object_space(ray_->ray)),
                                           inside.unclamped_limit(limit));
  SceneMap::Targets targets;
  for (const int lane : Bits(crossed.mask())) {
    const BvhLink link = crossed.link(lane);
    crossed.entries[lane] = max(entry_, inside.clamp(crossed.entries[lane]));
    if (link.is_leaf()) {
      targets.of_lane[lane] =
          SceneMap::kToSite + placed.first_site + map_->items_[tree.first_item + link.index()];
    } else {
      targets.of_lane[lane] =
          SceneMap::kToInstanceNode + static_cast<uint32_t>(instance_nodes_.size());
      instance_nodes_.push_back({place.instance, link.index()});
    }
  }
  steps_.push(crossed.entries, load_words(targets.of_lane.data()), crossed.missed);
}

Site Itinerary::next(float limit) {
  for (;;) {
    while (is_node_due()) open_node(limit);
    if (!choose(limit)) return kNoSite;
    if (is_node_due()) continue;
    if (const Site site = arrive(limit); site != kNoSite) return site;
  }
}

}  // namespace ferry
