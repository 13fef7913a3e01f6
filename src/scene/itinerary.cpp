#include "scene/itinerary.h"

#include <algorithm>

namespace ferry {

void Itinerary::open_in_instance(InstanceNode place, float limit) {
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
  steps_.push(crossed.entries, load_words(targets.of_lane.data()), crossed.mask());
}

bool Itinerary::arrive(float limit, Site& site) {
  const uint32_t target = due_[0];
  if (!(entry_ <= limit)) {
    site = kNoSite;
    return true;
  }
  if (target >= SceneMap::kToSite) {
    site = target - SceneMap::kToSite;
    if (std::ranges::find(visited_, site) != visited_.end()) return false;
    visited_.push_back(site);
    return true;
  }
  open_in_instance(target < SceneMap::kToInstanceNode
                       ? InstanceNode{target - SceneMap::kToInstance, 0}
                       : instance_nodes_[target - SceneMap::kToInstanceNode],
                   limit);
  return false;
}

Site Itinerary::next(float limit) {
  for (Site site;;) {
    while (is_node_due()) open(limit);
    choose(limit);
    if (!is_node_due() && arrive(limit, site)) return site;
  }
}

}  // namespace ferry
