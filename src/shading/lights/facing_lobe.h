#pragma once

#include "base/basis.h"
#include "base/warp.h"
#include "shading/lights/light_sample.h"

// Directions toward light that is the same all round a receiver. Their density follows the cosine
// to its normal, raised by the horizon's slack, or is uniform if both of its sides take light.
namespace ferry {

inline Vec3f sample_facing_lobe(const Receiver& receiver, Vec2f u) {
  if (receiver.is_lit_from_both_sides()) return sample_cone(u, 2);
  const float one_minus_cos = (1 + Receiver::kHorizonSlack) * (1 - std::sqrt(1 - u.x));
  return Basis::around(receiver.normal).to_world(sample_cone({1, u.y}, one_minus_cos));
}

inline float facing_lobe_pdf(const Receiver& receiver, Vec3f direction) {
  if (receiver.is_lit_from_both_sides()) return kInversePi / 4;
  return max(0.0f, dot(receiver.normal, direction) + Receiver::kHorizonSlack) *
         (kInversePi / square(1 + Receiver::kHorizonSlack));
}

}  // namespace ferry
