#pragma once

#include <array>

#include "base/math/box.h"
#include "geometry/ray.h"
#include "geometry/simd.h"

namespace ferry {

struct Interval {
  float near;
  float far;

  bool empty() const { return !(near <= far); }
  float clamp(float t) const { return ferry::clamp(t, near, far); }
  // The greatest t that is still at or before `limit` once it is clamped to the interval.
  float unclamped_limit(float limit) const { return limit >= far ? kInfinity : limit; }
};

// The one test of a ray against a box. Every operation in it is monotone under IEEE rounding, so a
// box that contains another gives an interval that contains the other's. That is why culling by
// any enclosing box, in any tree, can never change a hit.
struct SlabRay {
  SlabRay() = default;
  explicit SlabRay(const Ray& ray) : origin(to_lanes(ray.origin)) {
    const Float4 d = to_lanes(ray.direction);
    const Float4 sign = _mm_and_ps(d, _mm_set1_ps(-0.0f));
    const Float4 inverse = 1 / _mm_or_ps(_mm_max_ps(abs4(d), _mm_set1_ps(0x1p-60f)), sign);
    near_scale = inverse * (1 - 0x1p-20f);
    far_scale = inverse * (1 + 0x1p-20f);
    near_side = std::bit_cast<std::array<uint32_t, 4>>(_mm_srli_epi32(_mm_castps_si128(d), 31));
  }

  Interval cross(Float4 lower, Float4 upper) const {
    const Float4 near = (_mm_blendv_ps(lower, upper, near_scale) - origin) * near_scale;
    const Float4 far = (_mm_blendv_ps(upper, lower, near_scale) - origin) * far_scale;
    return {greatest(_mm_max_ps(near, _mm_setzero_ps()))[0], least(far)[0]};
  }
  Interval cross(const Box& box) const { return cross(to_lanes(box.lower), to_lanes(box.upper)); }

  Float4 origin;
  Float4 near_scale;
  Float4 far_scale;
  std::array<uint32_t, 4> near_side;  // 0 where the ray meets a box's lower plane first, else 1.
};

// How far a shape's bounds are grown, so that rounding cannot slip a ray between neighbours.
inline constexpr float kPaddingPerSize = 0x1p-20f;
inline constexpr float kPaddingPerPlace = 0x1p-23f;
inline constexpr float kLeastPadding = 0x1p-40f;
inline Float4 padding(Float4 lower, Float4 upper) {
  const Float4 by_size =
      _mm_max_ps(greatest(upper - lower) * kPaddingPerSize, _mm_set1_ps(kLeastPadding));
  return _mm_max_ps(_mm_max_ps(abs4(lower), abs4(upper)) * kPaddingPerPlace, by_size);
}
inline Box padded(const Box& box) {
  const Float4 lanes = padding(to_lanes(box.lower), to_lanes(box.upper));
  const Vec3f pad = {lanes[0], lanes[1], lanes[2]};
  return {box.lower - pad, box.upper + pad};
}

// No coordinate of a scene may be larger. It keeps every product in the hit tests finite.
inline constexpr float kMaxCoordinate = 1e12f;

}  // namespace ferry
