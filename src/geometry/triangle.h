#pragma once

#include "geometry/simd.h"
#include "geometry/slab.h"

// Whether and where a ray meets a triangle is a pure function of the two:
//   1. The ray's line passes Woop's watertight edge test, in float, with zero counting as inside.
//   2. The ray passes the triangle's own box.
//   3. t is the distance to the triangle's plane, in double, clamped into the own box; and t > 0.
// The closest hit is the least (t, triangle id). See journal/exact-hits.md.
namespace ferry {

template <Real T>
using CornersOf = std::array<Vec3<T>, 3>;
using Corners = CornersOf<float>;

// A triangle's own box: its padded bounds. Every tree, region and map box that leads to the
// triangle must contain it. It may be cut into closed pieces, provided that every piece is kept.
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
  Float8 axis[3];
};

// Step 1 for eight triangles: one bit for each that passes.
inline uint32_t pass_edges(const TriangleRay& ray, const Point8& a, const Point8& b,
                           const Point8& c) {
  struct Sheared {
    Float8 x, y;
  };
  const auto shear = [&](const Point8& p) {
    const auto from_origin = [&](uint32_t k) {
      return p.axis[k] - broadcast(ray.slab.origin[k]) + broadcast(ray.excess[k]);
    };
    const Float8 z = from_origin(ray.z);
    return Sheared{from_origin(ray.x) - broadcast(ray.shear_x) * z,
                   from_origin(ray.y) - broadcast(ray.shear_y) * z};
  };
  const Sheared p = shear(a);
  const Sheared q = shear(b);
  const Sheared r = shear(c);
  const Float8 u = r.x * q.y - r.y * q.x;
  const Float8 v = p.x * r.y - p.y * r.x;
  const Float8 w = q.x * p.y - q.y * p.x;
  const Float8 zero = broadcast(0);
  // Both hold only if all three are zero, when the ray sees the triangle edge on.
  return less_equal(zero, min8(min8(u, v), w)) ^ less_equal(max8(max8(u, v), w), zero);
}

// A ray through an edge or a corner passes step 1 in every triangle that shares it. Just one of
// them owns the ray: the one that it would meet if the same test were exact, and the ray a little
// aside.
inline bool owns_ray(const TriangleRay& ray, const Corners& corners) {
  const auto shear = [&](Vec3f corner) {
    const Vec3f p = corner - ray.ray.origin + ray.ray.excess;
    return Vec2f{p[ray.x] - ray.shear_x * p[ray.z], p[ray.y] - ray.shear_y * p[ray.z]};
  };
  const auto is_left = [](Vec2f a, Vec2f b) {
    const double area = double{a.x} * b.y - double{a.y} * b.x;
    if (area != 0) return area > 0;
    return a.y != b.y ? a.y > b.y : a.x < b.x;
  };
  const Vec2f p = shear(corners[0]);
  const Vec2f q = shear(corners[1]);
  const Vec2f r = shear(corners[2]);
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
