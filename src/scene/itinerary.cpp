#include "scene/itinerary.h"

#include <utility>

namespace ferry {

inline std::optional<CrossedChildren> Itinerary::cross_in_world(uint32_t node, float from,
                                                                float limit) const {
  if (ray_->slab.cross(map_->hulls_[node]).far < from) return std::nullopt;
  CrossedChildren crossed = cross_children(nodes_[node], ray_->slab, limit);
  crossed.links = load_words(targets_[node].of_lane.data());
  return crossed;
}

[[gnu::always_inline]] inline std::optional<CrossedChildren> Itinerary::cross_in_instance(
    uint32_t target, float from, float limit) {
  InstanceNode place{};
  if (target < SceneMap::kToInstanceNode) {
    const SceneMap::PlacedTree& placed = map_->instances_[target - SceneMap::kToInstance];
    const Interval inside = ray_->slab.cross(placed.instance.bounds);
    if (inside.empty() || inside.far < from) return std::nullopt;
    place = {static_cast<uint32_t>(crossings_.size()), map_->trees_[placed.tree].first_node};
    crossings_.push_back(
        {SlabRay(placed.instance.in_object_space(ray_->ray)), inside, placed.first_site});
  } else {
    const InstanceNode parent =
        instance_nodes_[(target - SceneMap::kToInstanceNode) / BvhNode::kWidth];
    place = {parent.crossing, targets_[parent.node].of_lane[target % BvhNode::kWidth]};
  }
  const auto& [slab, inside, first_site] = crossings_[place.crossing];
  if (from > 0 && inside.clamp(slab.cross(map_->hulls_[place.node]).far) < from)
    return std::nullopt;

  CrossedChildren crossed = cross_children(nodes_[place.node], slab, inside.unclamped_limit(limit));
  crossed.entries = min8(max8(crossed.entries, broadcast(inside.near)), broadcast(inside.far));
  const auto first_child =
      static_cast<int>(SceneMap::kToInstanceNode + instance_nodes_.size() * BvhNode::kWidth);
  instance_nodes_.push_back(place);
  static_assert(SceneMap::kToSite == 1U << 31);
  const __m256i targets = load_words(targets_[place.node].of_lane.data());
  crossed.links =
      _mm256_blendv_epi8(_mm256_set1_epi32(first_child) | _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7),
                         _mm256_add_epi32(targets, _mm256_set1_epi32(static_cast<int>(first_site))),
                         _mm256_srai_epi32(targets, 31));
  return crossed;
}

void Itinerary::open_in_instance(uint32_t target, float limit) {
  if (const std::optional<CrossedChildren> crossed = cross_in_instance(target, 0, limit))
    steps_.push(max8(crossed->entries, broadcast(entry_)), crossed->links, crossed->missed);
}

// What lies behind needs no order, and so no queue. A subtree that the ray has left may still have
// the first box of a site with others to come, which is why only its hull can rule it out.
void Itinerary::skip_to(float distance, float limit) {
  behind_.assign(std::exchange(due_count_, 0), SceneMap::kToNode);
  for (size_t next = 0; next < behind_.size(); ++next) {
    const uint32_t target = behind_[next];
    const std::optional<CrossedChildren> crossed = target < SceneMap::kToInstance
                                                       ? cross_in_world(target, distance, limit)
                                                       : cross_in_instance(target, distance, limit);
    if (!crossed) continue;
    const __m256i is_behind =
        _mm256_castps_si256(_mm256_cmp_ps(crossed->entries, broadcast(distance), _CMP_LT_OQ));
    steps_.push(crossed->entries, crossed->links, crossed->missed | is_behind);
    for (const int lane : Bits(mask_of(is_behind & ~crossed->missed))) {
      const uint32_t child = crossed->link(lane).bits;
      if (child >= SceneMap::kToSite) {
        visited_.insert(child - SceneMap::kToSite);
      } else {
        behind_.push_back(child);
      }
    }
  }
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
