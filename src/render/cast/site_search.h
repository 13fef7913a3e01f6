#pragma once

#include "geometry/bvh_walk.h"
#include "render/cast/carried_instances.h"
#include "render/cast/intersect.h"
#include "scene/leaf_triangles.h"

namespace ferry {

enum class Goal : uint8_t {
  kClosestHit,  // The least (distance, id, shape), if it is no more than the hit so far.
  kAnyHit,      // Any strictly before the distance so far.
};

// One ray's search of one site, in steps, so that a caller can interleave rays. The common steps
// do not branch on what the ray meets. `intersect` in intersect.cpp shows their order.
class SiteSearch {
 public:
  static constexpr uint32_t kInCrossing = Hit::kNone - 1;

  // A triangle that passed the edge test.
  struct Candidate {
    CornerLanes corners;
    uint32_t triangle;
    float distance;
    Interval own_box;
  };

  // Not `= default`, which would have the stack cleared.
  SiteSearch() {}  // NOLINT(modernize-use-equals-default)

  // The region, the ray and the hit must outlive the search. The filter may be null.
  void start(const SiteGeometry& geometry, const TriangleRay& ray, Goal goal,
             const ObjectFilter* filter, Hit& hit, uint16_t salt = 0);
  // The same for the part that a crossing has reached. `object_ray` is `ray` in its space. A hit
  // that is found there has kInCrossing for its instance.
  void start(const Crossing& crossing, const ResidentRegion& part, const TriangleRay& ray,
             const TriangleRay& object_ray, Goal goal, const ObjectFilter* filter, Hit& hit,
             uint16_t salt);

  // Moves to a node, a leaf of triangles or a turning.
  void advance() { at_ = walk_.pop(); }
  bool is_at_node() const { return !at_.is_leaf(); }
  bool is_at_leaf() const { return at_.count() - 1 < leaf_limit_; }

  void fetch_node() const { prefetch_all<sizeof(BvhNode)>(nodes_ + at_.index()); }
  void open_node() { walk_.open(cross_children(nodes_[at_.index()], ray_->slab, limit_)); }

  void fetch_leaf() const { prefetch_all<kMaxLeafItems * sizeof(RegionTriangle)>(leaf().first); }
  void fetch_vertices() const;
  // A bit for each of the leaf's triangles that passes.
  uint32_t test_edges() const;
  // These two fill the candidate in, and say whether it may still be the hit.
  bool test_box(uint32_t lane, Candidate& candidate) const;
  bool test_plane(Candidate& candidate) const;
  // True if that ends the search.
  bool offer(const Candidate& candidate);

  // Goes into an instance or out of a tree. True if that ends the search.
  bool turn() { return has_instances_ ? turn_among_instances() : true; }

 private:
  LeafTriangles leaf() const { return {triangles_ + at_.index(), at_.count(), vertices_}; }
  bool turn_among_instances();
  void enter_instance(const StoredInstance& instance, const Region& prototype, uint32_t place);
  void enter_triangles(const Region& region, const TriangleRay& ray, bool is_missed);

  // Whose triangles are being searched.
  TriangleRay object_ray_;
  Interval inside_;
  const Region* region_;
  uint64_t instance_id_;
  uint32_t instance_place_;
  NameKey instance_object_;

  Site site_;
  Goal goal_;
  bool has_instances_;
  uint16_t salt_;
  const ObjectFilter* filter_;
  const ResidentRegion* resident_;
  const TriangleRay* world_ray_;
  Hit* hit_;

  // Of the tree that is being walked.
  const TriangleRay* ray_;
  const BvhNode* nodes_;
  const RegionTriangle* triangles_;
  const RegionVertex* vertices_;
  BvhLink at_;
  uint32_t leaf_limit_;  // Zero among instances, whose leaves are turnings.
  float limit_;          // The hit's distance, as that tree must see it.
  BvhWalk walk_;
};

inline void SiteSearch::start(const SiteGeometry& geometry, const TriangleRay& ray, Goal goal,
                              const ObjectFilter* filter, Hit& hit, uint16_t salt) {
  const Region& region = geometry.region.geometry();
  salt_ = salt;
  site_ = geometry.site;
  goal_ = goal;
  filter_ = filter;
  resident_ = &geometry.region;
  world_ray_ = &ray;
  hit_ = &hit;
  has_instances_ = !region.instance_nodes.empty();
  walk_.clear();
  walk_.begin_tree(!has_instances_);
  inside_ = {0, kInfinity};
  instance_id_ = 0;
  instance_object_ = 0;
  instance_place_ = Hit::kNone;
  enter_triangles(region, ray, false);
}

inline void SiteSearch::start(const Crossing& crossing, const ResidentRegion& part,
                              const TriangleRay& ray, const TriangleRay& object_ray, Goal goal,
                              const ObjectFilter* filter, Hit& hit, uint16_t salt) {
  salt_ = salt;
  site_ = crossing.part;
  goal_ = goal;
  filter_ = filter;
  resident_ = &part;
  world_ray_ = &ray;
  hit_ = &hit;
  has_instances_ = false;
  walk_.clear();
  inside_ = crossing.inside;
  instance_id_ = crossing.instance.id;
  instance_object_ = crossing.instance.pose.object;
  instance_place_ = kInCrossing;
  enter_triangles(part.geometry(), object_ray, false);
}

inline void SiteSearch::enter_triangles(const Region& region, const TriangleRay& ray,
                                        bool is_missed) {
  region_ = &region;
  ray_ = &ray;
  nodes_ = region.triangle_nodes.data();
  triangles_ = region.triangles.data();
  vertices_ = region.vertices.data();
  leaf_limit_ = kMaxLeafItems;
  limit_ = inside_.unclamped_limit(hit_->distance);
  walk_.begin_tree(is_missed || region.triangle_nodes.empty());
}

inline bool SiteSearch::offer(const Candidate& candidate) {
  const float distance = inside_.clamp(candidate.distance);
  const RegionTriangle& triangle = triangles_[candidate.triangle];
  const RegionSurface& surface = region_->surfaces[triangle.surface];
  const TriangleId id = triangle_id(instance_id_, surface.mesh, triangle.index);
  if (distance >= hit_->distance &&
      (distance > hit_->distance || goal_ == Goal::kAnyHit || id > hit_->id)) {
    return false;
  }
  if (filter_ != nullptr && filter_->ignores(region_->object_of(surface, instance_object_)))
    return false;
  if (surface.cut_out != RegionSurface::kOpaque &&
      is_cut_out(*resident_, *region_, triangle, id, world_ray_->ray, *ray_, salt_)) {
    return false;
  }
  if (goal_ == Goal::kAnyHit && is_sheet(*region_, surface, filter_)) {
    // Another triangle of the same leaf may have blocked the ray already.
    if (!hit_->is_triangle()) hit_->site = Hit::kSheets;
    return false;
  }
  const uint32_t shape = goal_ == Goal::kAnyHit ? Hit::kNone : shape_of(*region_, triangle);
  if (distance == hit_->distance && id == hit_->id && shape > hit_->shape) return false;
  *hit_ = {id, distance, site_, candidate.triangle, instance_place_, shape};
  if (goal_ == Goal::kAnyHit) return true;

  // The limit is never less than the distance, so it serves for the tree of instances as well.
  limit_ = inside_.unclamped_limit(distance);
  walk_.cut_at(limit_);
  return false;
}

// Neighbours share most of their cache lines, so half of the corners reach nearly all of them.
inline void SiteSearch::fetch_vertices() const {
  const LeafTriangles triangles = leaf();
  const auto [first, count, vertices] = triangles;
  for (const uint32_t vertex : first->vertices) prefetch(vertices + vertex);
  for (const uint32_t vertex : first[count - 1].vertices) prefetch(vertices + vertex);
#pragma GCC unroll 6
  for (uint32_t lane = 1; lane < kMaxLeafItems - 1; ++lane) {
    prefetch(vertices + triangles.in_lane(lane).vertices[lane % 3]);
  }
  prefetch(&region_->surfaces[first->surface]);
}

[[gnu::always_inline]] inline uint32_t SiteSearch::test_edges() const {
  const LeafTriangles all = leaf();
  return _bzhi_u32(pass_edges(*ray_, all.corners(0), all.corners(1), all.corners(2)), all.count);
}

inline bool SiteSearch::test_box(uint32_t lane, Candidate& candidate) const {
  const uint32_t triangle = at_.index() + lane;
  // The fourth lane would hold the normal's bits, which as a float may be a slow denormal.
  const auto corner = [&](int which) {
    const float* position = &vertices_[triangles_[triangle].vertices[which]].position.x;
    return _mm_blend_ps(_mm_loadu_ps(position), _mm_setzero_ps(), 8);
  };
  const CornerLanes corners = {corner(0), corner(1), corner(2)};
  const Interval own_box = cross_own_box(*ray_, corners);
  const bool passes = own_box.near <= min(own_box.far, limit_);
  candidate.corners = corners;
  candidate.triangle = triangle;
  candidate.own_box = own_box;
  return passes;
}

inline bool SiteSearch::test_plane(Candidate& candidate) const {
  const float distance = hit_distance(*ray_, candidate.corners, candidate.own_box);
  candidate.distance = distance;
  return (int{distance > 0} & int{distance <= limit_}) != 0;
}

}  // namespace ferry
