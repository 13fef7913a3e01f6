#include "scene/itinerary.h"

#include <algorithm>

namespace ferry {

void Itinerary::start(const SceneMap& map, const TriangleRay& ray) {
  map_ = &map;
  ray_ = &ray;
  steps_.clear();
  visited_.clear();
  if (map.trees_[0].node_count > 0) push(0, kNoSite, 0, kWorld);
}

Site Itinerary::next(float limit) {
  while (!steps_.empty() && steps_.back().entry() <= limit) {
    const Step step = steps_.back();
    steps_.pop_back();
    const Site site = static_cast<Site>(step.order) - 1;
    if (site == kNoSite) {
      step.instance == kWorld ? open_in_world(step, limit) : open_in_instance(step, limit);
    } else if (std::ranges::find(visited_, site) == visited_.end()) {
      visited_.push_back(site);
      return site;
    }
  }
  return kNoSite;
}

inline void Itinerary::push(float entry, Site site, uint32_t node, uint32_t instance) {
  const Step step{uint64_t{std::bit_cast<uint32_t>(entry)} << 32 | Site{site + 1}, node, instance};
  steps_.emplace_back();
  Step* place = &steps_.back();
  for (; place != steps_.data() && place[-1].order < step.order; --place) *place = place[-1];
  *place = step;
}

// A child's rounded box may stick out of its parent's, so it is never entered before the parent.
void Itinerary::open_in_world(const Step& step, float limit) {
  CrossedChildren crossed;
  cross_children(map_->nodes_[step.node], ray_->slab, limit, crossed);
  while (crossed.mask != 0) {
    const int lane = crossed.pop();
    const BvhLink link = crossed.link[lane];
    const float entry = max(step.entry(), crossed.entry[lane]);
    if (!link.is_leaf()) {
      push(entry, kNoSite, link.index(), kWorld);
    } else if (const uint32_t item = map_->items_[link.index()]; item < map_->region_count_) {
      push(entry, item, 0, kWorld);
    } else {
      push(entry, kNoSite, 0, item - map_->region_count_);
    }
  }
}

void Itinerary::open_in_instance(const Step& step, float limit) {
  const SceneMap::PlacedTree& placed = map_->instances_[step.instance];
  const SceneMap::Tree& tree = map_->trees_[placed.tree];
  const Interval inside = ray_->slab.cross(placed.instance.bounds);
  if (inside.empty()) return;

  CrossedChildren crossed;
  cross_children(map_->nodes_[tree.first_node + step.node],
                 SlabRay(placed.instance.in_object_space(ray_->ray)), inside.unclamped_limit(limit),
                 crossed);
  while (crossed.mask != 0) {
    const int lane = crossed.pop();
    const BvhLink link = crossed.link[lane];
    const float entry = max(step.entry(), inside.clamp(crossed.entry[lane]));
    if (link.is_leaf()) {
      push(entry, placed.first_site + map_->items_[tree.first_item + link.index()], 0, kWorld);
    } else {
      push(entry, kNoSite, link.index(), step.instance);
    }
  }
}

}  // namespace ferry
