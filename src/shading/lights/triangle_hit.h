#pragma once

#include "geometry/triangle.h"

namespace ferry {

// The exact hit of geometry/triangle.h, or nothing if that is beyond the limit. The edges come
// last, since a shadow ray ends just short of its light's plane. `slab` is that of any ray with the
// same direction.
[[gnu::always_inline]] inline std::optional<float> hit_emitter(const Corners& corners,
                                                               const Ray& ray, const SlabRay& slab,
                                                               float limit) {
  TriangleRay unsheared;
  unsheared.slab = slab;
  unsheared.slab.origin = to_lanes(ray.origin);
  unsheared.direction = to_lanes(ray.direction);
  unsheared.excess = to_lanes(ray.excess);
  const CornerLanes lanes = {to_lanes(corners[0]), to_lanes(corners[1]), to_lanes(corners[2])};
  const Interval inside = cross_own_box(unsheared, lanes);
  const float distance = hit_distance(unsheared, lanes, inside);
  if (inside.empty() || !(distance > 0 && distance <= limit)) return std::nullopt;
  if (!passes_edges(TriangleRay(ray), corners)) return std::nullopt;
  return distance;
}

}  // namespace ferry
