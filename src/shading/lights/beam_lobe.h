#pragma once

#include "base/math/basis.h"
#include "base/sampling/warp.h"
#include "shading/lights/versine.h"

namespace ferry {

// The directions in which a receiver can find a beam's light: a cone of at most a right angle,
// weighted by a power of the cosine. An emitter that looks larger than this is sampled by it, since
// most of its surface then shines elsewhere.
class BeamLobe {
 public:
  BeamLobe() = default;  // It is larger than any emitter looks.
  // `reach` is in radians.
  BeamLobe(Vec3f toward_light, double reach, float sharpness)
      : axis_(toward_light),
        versine_(max(2 * square(elementary::sin(reach / 2)), 1e-12)),
        power_(sharpness + 1.0),
        share_(1 - cosine_to(power_, 1 - versine_)) {}

  double solid_angle() const { return 2 * std::numbers::pi * share_ / power_; }

  Vec3f sample(Vec2f u) const {
    const double versine = 1 - cosine_to(1 / power_, 1 - share_ * u.x);
    return Basis::around(axis_).to_world(sample_cone(Vec2f{1, u.y}, to_float(versine)));
  }

  float pdf(Vec3f direction) const {
    const double versine = versine_between(axis_, direction);
    // The slack takes in a sample that was rounded outward.
    if (versine > versine_ + std::sqrt(versine_) * 0x1p-20) return 0;
    return to_float(cosine_to(power_ - 1, 1 - versine) / solid_angle());
  }

 private:
  static double cosine_to(double power, double cosine) {
    if (power == 0) return 1;
    return cosine > 0 ? elementary::pow(cosine, power) : 0;
  }

  Vec3f axis_;
  double versine_ = 2;
  double power_ = 1;
  double share_ = kInfinity;  // Of the integral of the whole hemisphere.
};

}  // namespace ferry
