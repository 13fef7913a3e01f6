#pragma once

#include <vector>

#include "geometry/triangle.h"
#include "scene/scene_map.h"
#include "scene/site_set.h"
#include "scene/step_queue.h"

namespace ferry {

// Where a ray stopped on its itinerary.
struct Cursor {
  static constexpr uint32_t kNoInstances = ~0U;
  // A value of `site` for a ray that is searching its own instance, and has not started on the map.
  static constexpr Site kOwnInstance = kMaxSites - 1;

  Site site = kNoSite;  // The first site that the ray has not finished.
  // No later site starts before this, so a nearer hit is final and the map need not be read again.
  float clear = 0;
  // The ray has visited every site that starts before this, so the map is read only from here on.
  float passed = 0;
  // If the ray stopped among the site's cut instances, their number in CarriedInstances.
  uint32_t instances = kNoInstances;
  // The id of a cut instance that the ray searches first, and so skips later, or zero.
  uint64_t own_instance = 0;

  bool settles(float distance) const { return distance < clear || clear == kInfinity; }
  friend bool operator==(const Cursor&, const Cursor&) = default;
};

// The sites that a ray crosses, each once, in the order of (entry distance, site). That order is a
// pure function of the ray and the map, so a ray in flight needs no stack: the next machine works
// it out again around where the ray has got to. Reuse one for many rays.
class Itinerary {
 public:
  // The map and the ray must outlive the walk. For a prototype's tree, the ray is in object space.
  void start(const SceneMap& map, const TriangleRay& ray, uint32_t tree = SceneMap::kWorld) {
    map_ = &map;
    nodes_ = map.nodes_.data();
    targets_ = map.targets_.data();
    ray_ = &ray;
    steps_.clear();
    visited_.clear();
    entry_ = 0;
    due_[0] = map.trees_[tree].first_node;
    due_count_ = map.trees_[tree].node_count == 0 ? 0 : 1;
  }

  // Call it straight after `start` to leave out the sites that start before `distance`. Its cost
  // does not grow with their number. See journal/long-itineraries.md.
  void skip_to(float distance, float limit);

  // The next site that the ray enters at or before `limit`, or kNoSite. The limit may only fall.
  Site next(float limit);

  // The methods below are `next` in steps, for a caller that interleaves rays. None of them
  // branches.
  bool is_node_due() const { return due_count_ != 0; }
  void fetch_node() const;
  void open_node(float limit);
  // Call it when no node is due. Returns false if the itinerary is over.
  bool choose(float limit);
  // Call it if no node is due after `choose` either. If it returns kNoSite, call `choose` again.
  Site arrive();
  float entry() const { return entry_; }
  size_t sites_met() const { return visited_.size(); }

 private:
  const SceneMap* map_ = nullptr;
  std::vector<uint32_t> behind_;  // The nodes that `skip_to` has still to open.
  SiteSet visited_;
  const BvhNode* nodes_ = nullptr;
  const SceneMap::Targets* targets_ = nullptr;
  const TriangleRay* ray_ = nullptr;
  StepQueue steps_;
  float entry_ = 0;  // Of the step last chosen.
  uint32_t due_count_ = 0;
  // Nodes that the ray enters at `entry_`. The first is the target last chosen.
  std::array<uint32_t, 40> due_;
};

inline void Itinerary::fetch_node() const {
  const uint32_t index = due_[due_count_ - 1];
  prefetch_all<sizeof(BvhNode)>(nodes_ + index);
  prefetch(targets_ + index);
}

// A child's rounded box may stick out of its parent's, so it is never entered before the parent.
// Nodes that are entered with their parent, as all are that hold the ray's origin, would be next
// in any case, and so skip the queue.
inline void Itinerary::open_node(float limit) {
  static_assert(SceneMap::kToNode == 0);
  const uint32_t others = due_count_ - 1;
  const uint32_t index = due_[others];
  const CrossedChildren crossed = cross_children(nodes_[index], ray_->slab, limit);
  const __m256i targets = load_words(targets_[index].of_lane.data());
  const __m256i is_node = _mm256_cmpeq_epi32(
      _mm256_min_epu32(targets, _mm256_set1_epi32(SceneMap::kToSite - 1)), targets);
  const Float8 entry = broadcast(entry_);
  __m256i at_once =
      _mm256_castps_si256(_mm256_cmp_ps(crossed.entries, entry, _CMP_LE_OQ)) & is_node;
  // The queue gives the same order, so it takes the nodes that `due_` has no room for.
  if (others > due_.size() - 2 * BvhNode::kWidth) [[unlikely]]
    at_once = _mm256_setzero_si256();
  due_count_ = others + store_lanes(targets, mask_of(at_once & ~crossed.missed), &due_[others]);
  steps_.push(max8(crossed.entries, entry), targets, crossed.missed | at_once);
}

inline bool Itinerary::choose(float limit) {
  const auto [target, entry] = steps_.pop();
  const bool is_in_reach = entry <= limit;
  entry_ = entry;
  due_[0] = target;
  due_count_ = uint32_t{target < SceneMap::kToSite} & uint32_t{is_in_reach};
  return is_in_reach;
}

inline Site Itinerary::arrive() {
  const Site site = due_[0] - SceneMap::kToSite;
  return visited_.insert(site) ? site : kNoSite;
}

}  // namespace ferry
