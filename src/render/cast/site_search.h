#pragma once

#include "geometry/bvh_walk.h"
#include "render/cast/accept.h"
#include "render/cast/carried_instances.h"

namespace ferry {

// One ray's search of one site, in steps, so that a caller can interleave rays. The common steps
// do not branch on what the ray meets. It walks the tree of each kind of primitive, and then that
// of the instances of whole prototypes, and within each of those the prototype's trees.
class SiteSearch {
 public:
  // Not `= default`, which would have the stack cleared.
  SiteSearch() {}  // NOLINT(modernize-use-equals-default)

  // The region, the ray and the hit must outlive the search.
  void start(const Query& query, Site site, const ResidentRegion& region, const TriangleRay& ray,
             Hit& hit);
  // The same for the part that a crossing has reached, with the ray in its space. If the search
  // finds a hit, the caller must give that the number of the instance.
  void start(const Query& query, const Crossing& crossing, const ResidentRegion& part,
             const TriangleRay& object_ray, Hit& hit);
  bool has_found() const { return has_found_; }

  // Moves to a node, a leaf of primitives or a turning.
  void advance() { at_ = walk_.pop(); }
  bool is_at_node() const { return !at_.is_leaf(); }
  bool is_at_leaf() const { return at_.count() - 1 < leaf_limit_; }

  void fetch_node() const { prefetch_all<sizeof(BvhNode)>(nodes_ + at_.index()); }
  void open_node() { walk_.open(cross_children(nodes_[at_.index()], ray_->slab, limit_)); }

  // The second fetch reads what the first brings.
  void fetch_leaf() const {
    Primitives::with(kind_, [&]<typename Kind>() {
      prefetch_all<kMaxLeafItems * sizeof(typename Kind::Record)>(&record<Kind>(0));
    });
  }
  void fetch_lanes() const {
    Primitives::with(kind_, [&]<typename Kind>() {
      Kind::fetch_lanes(*where_.region, at_.index(), at_.count());
      prefetch(&where_.region->surfaces[record<Kind>(0).surface]);
    });
  }

  // These are for `test_leaves`.
  size_t leaf_kind() const { return kind_; }
  const TriangleRay& ray() const { return *ray_; }
  float limit() const { return limit_; }
  template <typename Kind>
  [[gnu::always_inline]] uint32_t screen() const {
    const uint32_t count = at_.count();
    return _bzhi_u32(Kind::screen(*ray_, Kind::lanes(*where_.region, at_.index(), count)), count);
  }
  template <typename Kind>
  typename Kind::Shape shape(uint32_t lane) const {
    return Kind::shape(*where_.region, record<Kind>(lane));
  }
  template <typename Kind>
  bool offer(uint32_t lane, float distance);
  template <typename Kind>
  bool search_leaf() {
    const LeafRay ray{*ray_, limit_, *query_.traits, where_.instance_id, query_.goal};
    return Kind::search_leaf(
        *where_.region, at_.index(), at_.count(), ray, [&](uint32_t primitive, float distance) {
          return distance > 0 && offer<Kind>(primitive - at_.index(), distance);
        });
  }

  // Goes into an instance, or from one tree to the next. True if that ends the search.
  bool turn() { return !begin_next_kind() && (!has_instances_ || turn_among_instances()); }

 private:
  template <typename Kind>
  const typename Kind::Record& record(uint32_t lane) const {
    return Kind::records(*where_.region)[at_.index() + lane];
  }
  std::span<const BvhNode> nodes_of_kind() const {
    return Primitives::with(kind_, [&]<typename Kind>() { return Kind::nodes(*where_.region); });
  }
  void enter_primitives(const TriangleRay& ray, bool is_missed);
  bool begin_next_kind();
  bool turn_among_instances();

  // Whose primitives are being searched.
  TriangleRay object_ray_;
  Interval inside_;
  Whereabouts where_;

  Query query_;
  const TriangleRay* world_ray_;  // Only if it has instances.
  Hit* hit_;

  // Of the tree that is being walked.
  const TriangleRay* ray_;
  const BvhNode* nodes_;
  BvhLink at_;
  uint32_t leaf_limit_;  // Zero among instances, whose leaves are turnings.
  float limit_;          // The hit's distance, as that tree must see it.
  uint8_t kind_;         // Among instances, the last.
  bool has_instances_;
  bool has_found_;
  BvhWalk walk_;
};

inline void SiteSearch::start(const Query& query, Site site, const ResidentRegion& region,
                              const TriangleRay& ray, Hit& hit) {
  query_ = query;
  where_ = {.resident = &region, .region = &region.geometry(), .site = site};
  world_ray_ = &ray;
  hit_ = &hit;
  has_found_ = false;
  has_instances_ = !region.geometry().instance_nodes.empty();
  walk_.clear();
  walk_.begin_tree(!has_instances_);
  inside_ = {0, kInfinity};
  enter_primitives(ray, false);
}

inline void SiteSearch::start(const Query& query, const Crossing& crossing,
                              const ResidentRegion& part, const TriangleRay& object_ray, Hit& hit) {
  query_ = query;
  where_ = {&part,
            &part.geometry(),
            crossing.instance.id,
            crossing.instance.pose.object,
            crossing.part,
            0,
            Hit::Placement::kCarried};
  hit_ = &hit;
  has_instances_ = has_found_ = false;
  walk_.clear();
  inside_ = crossing.inside;
  enter_primitives(object_ray, false);
}

inline void SiteSearch::enter_primitives(const TriangleRay& ray, bool is_missed) {
  ray_ = &ray;
  kind_ = is_missed ? Primitives::kCount - 1 : 0;
  nodes_ = nodes_of_kind().data();
  leaf_limit_ = kMaxLeafItems;
  limit_ = inside_.unclamped_limit(hit_->distance);
  walk_.begin_tree(is_missed || nodes_of_kind().empty());
}

inline bool SiteSearch::begin_next_kind() {
  while (kind_ + 1U < Primitives::kCount) {
    ++kind_;
    if (nodes_of_kind().empty()) continue;
    nodes_ = nodes_of_kind().data();
    walk_.begin_tree(false);
    return true;
  }
  return false;
}

template <typename Kind>
bool SiteSearch::offer(uint32_t lane, float distance) {
  distance = inside_.clamp(distance);
  const uint32_t primitive = at_.index() + lane;
  const Verdict verdict = accept<Kind>(query_, *ray_, where_, primitive, distance, *hit_);
  // Another primitive of the same leaf may have blocked the ray already.
  if (verdict == Verdict::kSheet && hit_->kind == Hit::Kind::kNothing)
    hit_->kind = Hit::Kind::kSheets;
  if (verdict != Verdict::kHit) return false;
  if (query_.goal == Goal::kAnyHit) {
    hit_->distance = distance;
    hit_->kind = Hit::Kind::kBlocked;
    return true;
  }
  *hit_ = where_.hit_on<Kind>(primitive, distance, true);
  has_found_ = true;
  // The limit is never less than the distance, so it serves for the tree of instances as well.
  limit_ = inside_.unclamped_limit(distance);
  walk_.cut_at(limit_);
  return false;
}

}  // namespace ferry
