#pragma once

#include "base/math/bits.h"
#include "geometry/simd.h"
#include "geometry/slab.h"

// Whether and where a ray meets a triangle is a pure function of the two:
//   1. The ray's line passes Woop's watertight edge test, in double, with zero counting as inside.
//   2. The ray passes the triangle's own box.
//   3. t is the distance to the triangle's plane, in double, clamped into the own box; and t > 0.
// A still triangle of the scene that is a sliver has a fourth step (sliver.h).
// The closest hit is the least (t, triangle id). See journal/exact-hits.md.
namespace ferry {

template <Real T>
using CornersOf = std::array<Vec3<T>, 3>;
using Corners = CornersOf<float>;

// A triangle's own box: its padded bounds. Every tree, region and map box that leads to the
// triangle must contain it. It may be cut into closed parts, provided that each is kept, or as much
// of each as `needed_of` (sliver.h) gives.
inline Box own_box(const Corners& p) {
  return padded({min(min(p[0], p[1]), p[2]), max(max(p[0], p[1]), p[2])});
}

// A ray, with the shear that makes it the +z axis.
struct TriangleRay {
  TriangleRay() = default;
  explicit TriangleRay(const Ray& source) { aim(source); }

  // Sets the ray in place, working in registers to avoid store-forwarding stalls.
  void aim(const Ray& source) {
    const Float4 d = to_lanes(source.direction);
    ray = source;
    slab = SlabRay(source);
    direction = d;
    excess = to_lanes(source.excess);
    const Float4 size = abs4(d);
    const uint32_t longest =
        std::countr_zero(_mm_movemask_ps(_mm_cmpeq_ps(size, greatest(size))) | 4U);
    z = longest;
    x = (1 << longest) & 3;  // The next axis, and the one after.
    y = (1 << x) & 3;
    const Float4 along = _mm_permutevar_ps(d, _mm_set1_epi32(static_cast<int>(longest)));
    const Float4 across = _mm_permutevar_ps(d, _mm_setr_epi32(x, y, x, y));
    const Float4 shear = across / along;
    shear_x = shear[0];
    shear_y = shear[1];
  }

  Ray ray;
  SlabRay slab;
  Float4 direction;
  Float4 excess;
  uint32_t z, x, y;
  float shear_x, shear_y;
};

struct Point8 {
  // Each has the axes of one point in its lower half, and those of the fourth after it above.
  static Point8 of_pairs(Float8 a, Float8 b, Float8 c, Float8 d) {
    const Float8 xy_first = _mm256_unpacklo_ps(a, b);
    const Float8 xy_second = _mm256_unpacklo_ps(c, d);
    return {{_mm256_shuffle_ps(xy_first, xy_second, 0x44),
             _mm256_shuffle_ps(xy_first, xy_second, 0xee),
             _mm256_shuffle_ps(_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d), 0x44)}};
  }

  Float8 axis[3];
};

// The corners as the ray sees them, with itself at zero.
inline std::array<Vec2<double>, 3> seen_along(const TriangleRay& ray, const Corners& corners) {
  const Vec3d start = ray.ray.start();
  const Vec3d direction = to_double(ray.ray.direction);
  const Vec2<double> shear{direction[ray.x] / direction[ray.z],
                           direction[ray.y] / direction[ray.z]};
  const auto see = [&](Vec3f corner) {
    const Vec3d p = to_double(corner) - start;
    return Vec2<double>{p[ray.x], p[ray.y]} - shear * p[ray.z];
  };
  return {see(corners[0]), see(corners[1]), see(corners[2])};
}

// Step 1.
[[gnu::noinline]] inline bool passes_edges(const TriangleRay& ray, const Corners& corners) {
  const auto [p, q, r] = seen_along(ray, corners);
  const double u = cross(p, q);
  const double v = cross(q, r);
  const double w = cross(r, p);
  // Both hold only if all three are zero, when the ray sees the triangle edge on.
  return (min(min(u, v), w) >= 0) != (max(max(u, v), w) <= 0);
}

// The same for eight triangles: one bit for each that passes. Floats decide for nearly all, but
// cannot tell a ray from an edge that is ten million times as long as they are apart.
[[gnu::always_inline]] inline uint32_t pass_edges(const TriangleRay& ray, const Point8& a,
                                                  const Point8& b, const Point8& c) {
  struct Sheared {
    Float8 x, y, z;
  };
  const auto shear = [&](const Point8& p) {
    const auto from_origin = [&](uint32_t k) {
      return p.axis[k] - broadcast(ray.slab.origin[k]) + broadcast(ray.excess[k]);
    };
    const Float8 z = from_origin(ray.z);
    return Sheared{from_origin(ray.x) - broadcast(ray.shear_x) * z,
                   from_origin(ray.y) - broadcast(ray.shear_y) * z, z};
  };
  const Sheared p = shear(a);
  const Sheared q = shear(b);
  const Sheared r = shear(c);
  const Float8 u = r.x * q.y - r.y * q.x;
  const Float8 v = p.x * r.y - p.y * r.x;
  const Float8 w = q.x * p.y - q.y * p.x;
  const Float8 lowest = min8(min8(u, v), w);
  const Float8 highest = max8(max8(u, v), w);

  // A sheared coordinate is off by under 2^-24 (3 across + 6 along), and `error` bounds what that
  // and their own rounding do to the three.
  const auto most = [&](Float8 Sheared::*axis) {
    return max8(max8(abs8(p.*axis), abs8(q.*axis)), abs8(r.*axis));
  };
  const Float8 across = max8(most(&Sheared::x), most(&Sheared::y));
  const Float8 along = most(&Sheared::z);
  const Float8 error = (across * 0x1p-19f + along * 0x1p-40f) * (across + along) + 0x1p-120f;
  // It is positive if the three have one sign.
  const Float8 inside = max8(lowest, -highest);
  uint32_t passed = less_equal(error, inside);
  for (const int lane : Bits(less_equal(abs8(inside), error))) [[unlikely]] {
      const auto at = [&](const Point8& corner) {
        return Vec3f{corner.axis[0][lane], corner.axis[1][lane], corner.axis[2][lane]};
      };
      passed |= uint32_t{passes_edges(ray, {at(a), at(b), at(c)})} << lane;
    }
  return passed;
}

// A ray through an edge or a corner passes step 1 in every triangle that shares it. Just one of
// them owns the ray: the one that it would meet if it were a little aside.
inline bool owns_ray(const TriangleRay& ray, const Corners& corners) {
  const auto is_left = [](Vec2<double> a, Vec2<double> b) {
    const double area = cross(a, b);
    if (area != 0) return area > 0;
    return a.y != b.y ? a.y > b.y : a.x < b.x;
  };
  const auto [p, q, r] = seen_along(ray, corners);
  return is_left(p, q) == is_left(q, r) && is_left(q, r) == is_left(r, p);
}

// The corners again, each in the lanes of one vector.
struct CornerLanes {
  Float4 a, b, c;
};

// Step 2: the interval in which the ray is inside the triangle's own box.
inline Interval cross_own_box(const TriangleRay& ray, const CornerLanes& p) {
  const Float4 lower = _mm_min_ps(_mm_min_ps(p.a, p.b), p.c);
  const Float4 upper = _mm_max_ps(_mm_max_ps(p.a, p.b), p.c);
  const Float4 pad = padding(lower, upper);
  return ray.slab.cross(lower - pad, upper + pad);
}

// Step 3, given the outcome of step 2. It is a hit if this is positive.
inline float hit_distance(const TriangleRay& ray, const CornerLanes& p, Interval own_box) {
  const Double4 a = _mm256_cvtps_pd(p.a);
  const Double4 u = _mm256_cvtps_pd(p.b) - a;
  const Double4 v = _mm256_cvtps_pd(p.c) - a;
  const Double4 normal = turned(u * turned(v) - turned(u) * v);
  const Double4 height =
      (a - _mm256_cvtps_pd(ray.slab.origin) + _mm256_cvtps_pd(ray.excess)) * normal;
  const Double4 rate = _mm256_cvtps_pd(ray.direction) * normal;
  return own_box.clamp(
      static_cast<float>((height[0] + height[1] + height[2]) / (rate[0] + rate[1] + rate[2])));
}

// Where the ray meets the triangle's plane, moved onto the triangle, as weights of the corners.
template <Real T>
Vec3<DoubleOf<T>> barycentric_weights(const RayOf<T>& ray, const CornersOf<T>& p) {
  using Vector = Vec3<DoubleOf<T>>;
  const Vector origin = ray.start();
  const Vector d = to_double(ray.direction);
  const Vector a = to_double(p[0]) - origin;
  const Vector b = to_double(p[1]) - origin;
  const Vector c = to_double(p[2]) - origin;
  const Vector volumes = {dot(d, cross(b, c - b)), dot(d, cross(c, a - c)),
                          dot(d, cross(a, b - a))};
  const Vector weights =
      max(Vector{}, select(volumes.x + volumes.y + volumes.z < 0, -volumes, volumes));
  const auto sum = weights.x + weights.y + weights.z;
  return select(isnormal(sum), weights / sum, Vector{1.0 / 3, 1.0 / 3, 1.0 / 3});
}

template <typename T, typename Weight>
T interpolate(const std::array<T, 3>& at_corners, Vec3<Weight> weights) {
  return at_corners[0] * weights.x + at_corners[1] * weights.y + at_corners[2] * weights.z;
}

}  // namespace ferry
