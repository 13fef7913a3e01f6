#pragma once

#include "base/math/basis.h"
#include "base/sampling/warp.h"
#include "shading/lights/light_sample.h"

// Directions toward light that is the same all round a receiver. Their density follows the cosine
// to its normal, raised by the horizon's slack, or is uniform if both of its sides take light.
namespace ferry {

template <Real T>
Vec3<T> sample_facing_lobe(const ReceiverOf<T>& receiver, Vec2<T> u) {
  const auto uniform = receiver.is_lit_from_both_sides();
  const T one_minus_cos = (1 + Receiver::kHorizonSlack) * (1 - sqrt(1 - u.x));
  const Vec3<T> local = sample_cone<T>({1, u.y}, select(uniform, 2 * u.x, one_minus_cos));
  return select(uniform, local, BasisOf<T>::around(receiver.normal).to_world(local));
}

template <Real T>
T facing_lobe_pdf(const ReceiverOf<T>& receiver, Vec3<T> direction) {
  return select(receiver.is_lit_from_both_sides(), T(kInversePi / 4),
                max(T(0), dot(receiver.normal, direction) + Receiver::kHorizonSlack) *
                    (kInversePi / square(1 + Receiver::kHorizonSlack)));
}

}  // namespace ferry
