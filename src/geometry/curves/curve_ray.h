#pragma once

#include "base/math/basis.h"
#include "base/math/lanes.h"
#include "geometry/curves/curve_tree.h"

namespace ferry {

// A ray as one tree of curves sees it. A walk by `cross` and `screen` finds every segment that the
// ray comes within the radius of, and a few more. Nothing that they work out reaches a picture, so
// they may fuse their arithmetic. Limits and entries are distances along the ray that was given.
class alignas(64) CurveRay {
 public:
  // False if the ray misses the tree. `time` is from zero to one, within the tree's span.
  bool aim(const CurveTree& tree, const Ray& ray, float time);
  float time() const { return time_; }

  CrossedChildren cross(const CurveNode& node, float limit) const;

  // Prefetches all that `screen` reads of the points.
  static void fetch(const CurvePoint* points, std::span<const SegmentRef> leaf) {
#pragma GCC unroll 8
    for (const SegmentRef segment : in_lanes(leaf)) {
      for (const uint32_t first : {segment.point(), segment.point() + segment.stride()}) {
        prefetch(points + first);
        prefetch(points + first + 1);
      }
    }
  }
  // A bit for each of a leaf's segments that may be met at or before the limit.
  uint32_t screen(const CurvePoint* points, std::span<const SegmentRef> leaf, float limit) const;

 private:
  // The fourth lane is whatever follows.
  static Float4 load(const Vec3f& v) { return _mm_loadu_ps(&v.x); }
  static Floats fused(Floats a, Floats b, Floats c) {
    return Floats(_mm256_fmadd_ps(a.native(), b.native(), c.native()));
  }
  static Floats fused_dot(const WideVec3& a, Vec3f b) {
    return fused(a.x, b.x, fused(a.y, b.y, a.z * b.z));
  }
  // Spare lanes get the region's first two points.
  static PerLane<SegmentRef> in_lanes(std::span<const SegmentRef> leaf) {
    const __m256i lanes = _mm256_cmpgt_epi32(_mm256_set1_epi32(static_cast<int>(leaf.size())),
                                             _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
    return std::bit_cast<PerLane<SegmentRef>>(
        _mm256_maskload_epi32(reinterpret_cast<const int*>(leaf.data()), lanes));
  }
  float own_limit(float limit) const { return max(0.0f, limit * scale_ - skipped_); }

  // It has a line of its own. That has unit length, and starts near the tree.
  Vec3f origin_;  // From the tree's centre.
  Vec3f direction_;
  float time_;
  uint32_t time_weights_;
  float slack_;
  // These two take a distance to that line, rounded up, and the next two take one back, rounded
  // down.
  float scale_;
  float skipped_;
  float given_per_own_;
  float given_start_;
  std::array<Vec3f, 2> sideways_;
  Float4 center_;
};

inline bool CurveRay::aim(const CurveTree& tree, const Ray& ray, float time) {
  constexpr double kUp = 1 + 0x1p-20, kDown = 1 - 0x1p-20;
  const double scale = length(to_double(ray.direction));
  const double inverse = 1 / scale;
  const Vec3d direction = to_double(ray.direction) * inverse;
  const Vec3d start = ray.start() - to_double(tree.center);
  const double skipped = max(0.0, -dot(start, direction) - tree.radius);
  origin_ = to_float(start + direction * skipped);
  direction_ = to_float(direction);
  time_ = time;
  const uint32_t late = whole_part(time * CurveNode::kStep);
  time_weights_ = late << 16 | (CurveNode::kStep - late);
  slack_ = tree.radius * CurveTree::kSlack + to_float(skipped * 0x1p-45);
  scale_ = to_float(scale * kUp);
  skipped_ = to_float(skipped * kDown);
  given_per_own_ = to_float(inverse * kDown);
  given_start_ = abs(to_float(skipped * inverse * kDown));
  const Basis basis = Basis::around(direction_);
  sideways_ = {basis.tangent, basis.bitangent};
  center_ = to_lanes(tree.center);
  return length_squared(origin_) <= 3 * square(tree.radius + slack_);
}

[[gnu::always_inline]] inline CrossedChildren CurveRay::cross(const CurveNode& node,
                                                              float limit) const {
  const Float4 x = load(node.axes.x), y = load(node.axes.y), z = load(node.axes.z);
  const auto turned_plus = [&](const Vec3f& v, Float4 more) {
    return _mm_fmadd_ps(x, _mm_set1_ps(v.x),
                        _mm_fmadd_ps(y, _mm_set1_ps(v.y), _mm_fmadd_ps(z, _mm_set1_ps(v.z), more)));
  };
  const Float4 origin = turned_plus(
      origin_, _mm_fnmsub_ps(load(node.velocity), _mm_set1_ps(time_), load(node.corner)));
  const Float4 direction = turned_plus(direction_, _mm_setzero_ps());
  const Float4 inverse = 1 / _mm_or_ps(_mm_max_ps(abs4(direction), _mm_set1_ps(0x1p-60f)),
                                       _mm_and_ps(direction, _mm_set1_ps(-0.0f)));
  // The time's weights are rounded, which moves a plane by under 256.
  const Float4 slack =
      _mm_fmadd_ps(abs4(x) + abs4(y) + abs4(z), _mm_set1_ps(slack_), _mm_set1_ps(512));
  const Float4 starts[2] = {(origin + slack) * inverse, (origin - slack) * inverse};

  const __m256i weights = _mm256_set1_epi32(static_cast<int>(time_weights_));
  Float8 entries = broadcast(0);
  Float8 exits = broadcast(own_limit(limit));
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const auto distance_to = [&](int side) {
      const __m256i pairs = _mm256_cvtepu8_epi16(
          _mm_loadu_si128(reinterpret_cast<const __m128i*>(&node.planes[axis][side])));
      return _mm256_fmsub_ps(_mm256_cvtepi32_ps(_mm256_madd_epi16(pairs, weights)),
                             broadcast(inverse[axis]), broadcast(starts[side][axis]));
    };
    const Float8 lower = distance_to(0), upper = distance_to(1);
    entries = max8(min8(lower, upper), entries);
    exits = min8(max8(lower, upper), exits);
  }
  const __m256i links = load_words(&node.links[0].bits);
  return {_mm256_fmadd_ps(entries, broadcast(given_per_own_), broadcast(given_start_)), links,
          _mm256_castps_si256(_mm256_cmp_ps(entries, exits, _CMP_NLE_UQ)) |
              _mm256_cmpeq_epi32(links, _mm256_setzero_si256())};
}

[[gnu::always_inline]] inline uint32_t CurveRay::screen(const CurvePoint* points,
                                                        std::span<const SegmentRef> leaf,
                                                        float limit) const {
  const PerLane<SegmentRef> segments = in_lanes(leaf);
  const Floats center(_mm256_set_m128(center_, center_));
  PerLane<Floats> rows;
#pragma GCC unroll 8
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    const CurvePoint* ends = points + segments[lane].point();
    const Floats early(_mm256_loadu_ps(&ends->position.x));
    const Floats late(_mm256_loadu_ps(&ends[segments[lane].stride()].position.x));
    rows[lane] = fused(late - early, time_, early - center);
  }
  const PerLane<Floats> columns = transposed(rows);
  const WideVec3 first{columns[0], columns[1], columns[2]};
  const WideVec3 start = first - widen(origin_);
  const WideVec3 axis = WideVec3{columns[4], columns[5], columns[6]} - first;
  const Floats radius = max(columns[3], columns[7]) + slack_;

  // As the ray sees them, with itself at zero.
  const Floats x = fused_dot(start, sideways_[0]), y = fused_dot(start, sideways_[1]);
  const Floats dx = fused_dot(axis, sideways_[0]), dy = fused_dot(axis, sideways_[1]);
  const Floats squared = fused(dx, dx, fused(dy, dy, 0x1p-126f));
  const Floats along = saturate(-fused(x, dx, y * dy) / squared);
  const Floats near_x = fused(along, dx, x), near_y = fused(along, dy, y);
  const Mask passes = fused(near_x, near_x, near_y * near_y) <= radius * radius;

  const Floats dz = fused_dot(axis, direction_);
  const Floats depth = fused(along, dz, fused_dot(start, direction_));
  const Floats reach = fused(abs(dz), min(radius / sqrt(squared), 1), radius);
  return _bzhi_u32((passes && depth + reach >= 0 && depth - reach <= own_limit(limit)).bits(),
                   leaf.size());
}

}  // namespace ferry
