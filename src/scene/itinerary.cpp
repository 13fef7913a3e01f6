#include "scene/itinerary.h"

namespace ferry {

// What lies behind needs no order, and so no queue. A subtree that the ray has left may still have
// the first box of a site with others to come, which is why only its hull can rule it out.
void Itinerary::skip_to(float distance, float limit) {
  behind_.assign(due_count_, due_[0]);
  due_count_ = 0;
  for (size_t next = 0; next < behind_.size(); ++next) {
    const uint32_t node = behind_[next];
    if (ray_->slab.cross(map_->hulls_[node]).far < distance) continue;
    const CrossedChildren crossed = cross_children(nodes_[node], ray_->slab, limit);
    const std::array<uint32_t, BvhNode::kWidth>& targets = targets_[node].of_lane;
    const __m256i is_behind =
        _mm256_castps_si256(_mm256_cmp_ps(crossed.entries, broadcast(distance), _CMP_LT_OQ));
    steps_.push(crossed.entries, load_words(targets.data()), crossed.missed | is_behind);
    for (const int lane : Bits(mask_of(is_behind & ~crossed.missed))) {
      if (targets[lane] >= SceneMap::kToSite) {
        visited_.insert(targets[lane] - SceneMap::kToSite);
      } else {
        behind_.push_back(targets[lane]);
      }
    }
  }
}

Site Itinerary::next(float limit) {
  for (;;) {
    while (is_node_due()) open_node(limit);
    if (!choose(limit)) return kNoSite;
    if (is_node_due()) continue;
    if (const Site site = arrive(); site != kNoSite) return site;
  }
}

}  // namespace ferry
