#pragma once

#include "base/math/lanes.h"
#include "geometry/sliver.h"

namespace ferry {

struct HitLanes {
  Floats distance;
  Mask is_hit;
  Mask is_in_doubt;  // The hits that step 4 may change.
};

// The Float4 `at(lane)` in each lane.
[[gnu::always_inline]] inline WideVec3 gather_points(auto at) {
  const auto pair = [&](int lane) { return _mm256_setr_m128(at(lane), at(lane + 4)); };
  const Point8 points = Point8::of_pairs(pair(0), pair(1), pair(2), pair(3));
  return {Floats(points.axis[0]), Floats(points.axis[1]), Floats(points.axis[2])};
}

// Steps 2 and 3 of the exact hit, for eight pairs of a ray and a triangle. The operations are those
// of `cross_own_box` and `hit_distance`, in the same order, so the bits are too. The pairs are
// given by `ray(lane)` and `coordinate(lane, corner, axis)`.
[[gnu::always_inline]] inline HitLanes hit_in_each_lane(auto ray, auto coordinate) {
  const auto corner = [&](int which) {
    // More of a CPU's ports can blend than can shuffle.
    const auto along = [&](int axis) {
      const auto pair = [&](int lane) {
        return _mm256_blend_ps(broadcast(coordinate(lane, which, axis)),
                               broadcast(coordinate(lane + 1, which, axis)), 0xaa);
      };
      return Floats(_mm256_blend_ps(_mm256_blend_ps(pair(0), pair(2), 0xcc),
                                    _mm256_blend_ps(pair(4), pair(6), 0xcc), 0xf0));
    };
    return WideVec3{along(0), along(1), along(2)};
  };
  const auto of_rays = [&](auto vector) {
    return gather_points([&](int lane) { return vector(ray(lane)); });
  };
  const WideVec3 a = corner(0), b = corner(1), c = corner(2);
  const WideVec3 origin = of_rays([](const TriangleRay& own) { return own.slab.origin; });
  const WideVec3 near_scale = of_rays([](const TriangleRay& own) { return own.slab.near_scale; });
  const WideVec3 far_scale = of_rays([](const TriangleRay& own) { return own.slab.far_scale; });

  const WideVec3 lower = min(min(a, b), c);
  const WideVec3 upper = max(max(a, b), c);
  const Floats size = max_component(upper - lower);
  const Floats by_size = max(size * kPaddingPerSize, kLeastPadding);
  Floats near = 0;
  Floats far = kInfinity;
  const auto narrow = [&](Floats WideVec3::*axis) {
    const Floats pad = max(max(abs(lower.*axis), abs(upper.*axis)) * kPaddingPerPlace, by_size);
    const Mask is_backward((near_scale.*axis).native());  // Only its sign counts.
    const Floats low = lower.*axis - pad - origin.*axis;
    const Floats high = upper.*axis + pad - origin.*axis;
    near = max(near, select(is_backward, high, low) * near_scale.*axis);
    far = min(far, select(is_backward, low, high) * far_scale.*axis);
  };
  narrow(&WideVec3::x);
  narrow(&WideVec3::y);
  narrow(&WideVec3::z);

  const WideVec3 excess = of_rays([](const TriangleRay& own) { return own.excess; });
  const WideVec3 direction = of_rays([](const TriangleRay& own) { return own.direction; });
  const Vec3<Doubles> start = to_double(a);
  const Vec3<Doubles> normal = cross(to_double(b) - start, to_double(c) - start);
  const Doubles height = dot(start - to_double(origin) + to_double(excess), normal);
  const Doubles rate = dot(to_double(direction), normal);
  const Floats to_plane = to_float(height / rate);
  const Floats distance = clamp(to_plane, near, far);
  const Mask is_hit = near <= far && distance > 0;
  const Mask is_edge_on =
      is_nearly_edge_on(rate, to_double(max_component(abs(direction))), to_double(size),
                        to_double(max_component(abs(a - origin))));
  return {distance, is_hit, is_hit && (is_edge_on || !(distance == to_plane))};
}

}  // namespace ferry
