#pragma once

#include <array>

#include "base/box.h"
#include "geometry/ray.h"

namespace ferry {

struct Interval {
  float near;
  float far;

  bool empty() const { return !(near <= far); }
  float clamp(float t) const { return ferry::clamp(t, near, far); }
  // How far t may be, and still be at or before `limit` once it is clamped.
  float unclamped_limit(float limit) const { return limit >= far ? kInfinity : limit; }
};

// The one test of a ray against a box. Every operation in it is monotone under IEEE rounding, so a
// box that contains another gives an interval that contains the other's. That is why culling by
// any enclosing box, in any tree, can never change a hit.
struct SlabRay {
  explicit SlabRay(const Ray& ray) {
    for (int axis = 0; axis < 3; ++axis) {
      const float d = ray.direction[axis];
      const float inverse = 1 / std::copysign(max(0x1p-60f, std::abs(d)), d);
      origin[axis] = ray.origin[axis];
      near_scale[axis] = inverse * (1 - 0x1p-20f);
      far_scale[axis] = inverse * (1 + 0x1p-20f);
      near_side[axis] = std::signbit(d) ? 1 : 0;
    }
  }

  Interval cross(const Box& box) const {
    Interval interval{0, kInfinity};
    for (int axis = 0; axis < 3; ++axis) {
      const std::array<float, 2> planes = {box.lower[axis], box.upper[axis]};
      const int side = near_side[axis];
      interval.near = max(interval.near, (planes[side] - origin[axis]) * near_scale[axis]);
      interval.far = min(interval.far, (planes[1 - side] - origin[axis]) * far_scale[axis]);
    }
    return interval;
  }

  std::array<float, 3> origin;
  std::array<float, 3> near_scale;
  std::array<float, 3> far_scale;
  std::array<int, 3> near_side;  // 0 where the ray meets a box's lower plane first, else 1.
};

// A shape's bounds, grown so that rounding cannot slip a ray between neighbours.
inline Box padded(const Box& box) {
  const float least = max(max_component(box.extent()) * 0x1p-20f, 0x1p-40f);
  const Vec3f pad = max(max(abs(box.lower), abs(box.upper)) * 0x1p-23f, Vec3f{least, least, least});
  return {box.lower - pad, box.upper + pad};
}

// No coordinate of a scene may be larger. It keeps every product in the hit tests finite.
inline constexpr float kMaxCoordinate = 1e12f;

}  // namespace ferry
