#pragma once

#include "geometry/bvh_walk.h"
#include "render/intersect.h"

namespace ferry {

enum class Goal : uint8_t {
  kClosestHit,  // The least (distance, id), if it is no more than the hit so far.
  kAnyHit,      // Any strictly before the distance so far.
};

// One ray's search of one site, in steps, so that a caller can interleave rays. The common steps
// do not branch on what the ray meets. `intersect` in intersect.cpp shows their order.
class SiteSearch {
 public:
  // Not `= default`, which would have the stacks cleared.
  SiteSearch() {}  // NOLINT(modernize-use-equals-default)

  // The region, the ray and the hit must outlive the search.
  void start(const SiteGeometry& geometry, const TriangleRay& ray, Goal goal, Hit& hit);

  // Moves to a node, a leaf of triangles or a turning, and starts to fetch it.
  void advance();
  bool is_at_node() const { return !at_.is_leaf(); }
  bool is_at_leaf() const { return at_.count() - 1 < leaf_limit_; }

  void open_node() { walk_->open(at_, ray_->slab, limit_); }

  void fetch_vertices() const;
  // Makes candidates of the leaf's triangles that pass the edge test.
  void test_edges();
  bool has_candidates() const { return candidates_ != 0; }
  // Takes one candidate. False if it is missed, or lies beyond the hit so far.
  bool measure_candidate();
  // For one that was not. True if that ends the search.
  bool offer_candidate();

  // Goes into an instance or out of a tree. True if that ends the search.
  bool turn();

 private:
  void enter_instance(const Instance& instance, const Region& prototype, uint32_t place);
  void enter_triangles(const Region& region, const TriangleRay& ray);
  void enter_instances();
  bool is_cut_out(const RegionTriangle& triangle, const TextureBinding& cut_out,
                  TriangleId id) const;

  // Of the tree that is being walked.
  BvhWalk* walk_;
  const TriangleRay* ray_;
  const RegionTriangle* triangles_;
  const RegionVertex* vertices_;
  BvhLink at_;
  uint32_t leaf_limit_;  // Zero among instances, whose leaves are turnings.
  float limit_;          // The hit's distance, as that tree must see it.
  uint32_t candidates_;  // A bit for each triangle of the leaf.
  uint32_t candidate_;
  float candidate_distance_;

  // Whose triangles they are.
  Interval inside_;
  const Region* region_;
  uint64_t instance_id_;
  uint32_t instance_place_;

  Site site_;
  Goal goal_;
  bool has_instances_;
  const ResidentRegion* resident_;
  const TriangleRay* world_ray_;
  Hit* hit_;
  TriangleRay object_ray_;
  BvhWalk triangle_walk_;
  BvhWalk instance_walk_;
};

inline void SiteSearch::advance() {
  at_ = walk_->pop();
  const auto node = reinterpret_cast<uintptr_t>(&walk_->node({0})) + at_.index() * sizeof(BvhNode);
  const auto leaf = reinterpret_cast<uintptr_t>(triangles_) + at_.index() * sizeof(RegionTriangle);
  const uintptr_t if_leaf = -uintptr_t{at_.is_leaf()};
  const auto* bytes = reinterpret_cast<const char*>(node ^ ((node ^ leaf) & if_leaf));
  prefetch(bytes);
  prefetch(bytes + 64);
  prefetch(bytes + 95 + (33 & if_leaf));
  prefetch(bytes + 95 + (64 & if_leaf));
}

inline void SiteSearch::fetch_vertices() const {
  const RegionTriangle* leaf = triangles_ + at_.index();
#pragma GCC unroll 8
  for (uint32_t lane = 0; lane < kMaxLeafItems; ++lane) {
    for (const uint32_t vertex : leaf[min(lane, at_.count() - 1)].vertices)
      prefetch(vertices_ + vertex);
  }
}

inline void SiteSearch::test_edges() {
  const RegionTriangle* leaf = triangles_ + at_.index();
  const uint32_t last = at_.count() - 1;
  // Lanes past the last triangle repeat it.
  const auto corners = [&](int corner) __attribute__((always_inline)) {
    const auto pair = [&](uint32_t lane) {
      const auto at = [&](uint32_t i) {
        return &vertices_[leaf[min(i, last)].vertices[corner]].position.x;
      };
      return _mm256_loadu2_m128(at(lane + 4), at(lane));
    };
    const Float8 a = pair(0), b = pair(1), c = pair(2), d = pair(3);
    const Float8 xy_first = _mm256_unpacklo_ps(a, b);
    const Float8 xy_second = _mm256_unpacklo_ps(c, d);
    return Point8{{_mm256_shuffle_ps(xy_first, xy_second, 0x44),
                   _mm256_shuffle_ps(xy_first, xy_second, 0xee),
                   _mm256_shuffle_ps(_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d), 0x44)}};
  };
  candidates_ = _bzhi_u32(pass_edges(*ray_, corners(0), corners(1), corners(2)), at_.count());
}

inline bool SiteSearch::measure_candidate() {
  candidate_ = at_.index() + std::countr_zero(candidates_);
  candidates_ &= candidates_ - 1;
  // The fourth lane would hold the normal's bits, which as a float may be a slow denormal.
  const auto corner = [&](int which) {
    const float* position = &vertices_[triangles_[candidate_].vertices[which]].position.x;
    return _mm_blend_ps(_mm_loadu_ps(position), _mm_setzero_ps(), 8);
  };
  const float unclamped = hit_distance(*ray_, corner(0), corner(1), corner(2));
  candidate_distance_ = inside_.clamp(unclamped);
  return (unclamped > 0) & (candidate_distance_ <= hit_->distance);
}

}  // namespace ferry
