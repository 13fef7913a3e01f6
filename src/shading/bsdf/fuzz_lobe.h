#pragma once

#include "base/math/elementary.h"
#include "shading/bsdf/lobe.h"

namespace ferry {

// OpenPBR's fuzz: a layer of fibres that scatter light many times, as a cosine lobe that is
// stretched and sheared toward the viewer (Zeltner, Burley and Chiang 2022). Its albedo and its
// shape are the fits by which MaterialX defines it. It is sampled exactly.
class FuzzLobe {
 public:
  // The colour, the weight and the roughness are in [0, 1].
  FuzzLobe(const WideVec3& wo, const WideRgb& color, Floats weight, Floats roughness)
      : toward_(normalize_or({wo.x, wo.y, 0}, WideVec3{})), color_(color) {
    const Floats c = wo.z;
    const Floats r = max(roughness, 0.01f);
    const Floats width = r * (0.0206607f + 1.58491f * r) / (0.0379424f + r * (1.32227f + r));
    const Floats peak =
        r * (-0.193854f + r * (-1.14885f + r * (1.7932f - 0.95943f * square(r)))) / (0.046391f + r);
    const Floats floor =
        r * (0.000654023f + r * (0.119681f * r - 0.0207818f)) / (1.26264f + r * (r - 1.92021f));
    const Floats bell = elementary::exp(max(-square((c - peak) / width) / 2, -80));
    covered_ = weight * saturate(bell / (width * 2.5066283f) + floor);
    stretch_ = r * (2.58126f * c + 0.813703f * r) / (1 + c * (0.310327f * c + 2.60994f * r));
    shear_ = safe_sqrt(1 - c) * (r - 1) * r * square(r) /
             (0.0000254053f + c * (1.71228f - 1.71506f * r) + 1.34174f * square(r));
  }

  // The share of the light that it keeps from the layers below, whatever its colour.
  Floats covered() const { return covered_; }

  Floats importance() const { return covered_ * max_component(color_); }
  static Floats alpha() { return 1; }

  BsdfValues evaluate(const WideVec3& wi) const {
    const WideVec3 plain =
        WideVec3{wi.x * stretch_, wi.y * stretch_, wi.z} + toward_ * (shear_ * wi.z);
    const Floats pdf = wi.z * kInversePi * square(stretch_ / length_squared(plain));
    return select(wi.z > 0, {color_ * (covered_ * pdf), pdf}, BsdfValues{});
  }

  LobeSamples sample(WideVec2 u, Floats /*u_side*/) const {
    const WideVec3 plain = sample_cosine_hemisphere(u);
    const WideVec3 level = plain - toward_ * (shear_ * plain.z);
    return {plain.z > 0, normalize(WideVec3{level.x, level.y, plain.z * stretch_})};
  }

 private:
  WideVec3 toward_;  // The viewer, in the surface.
  WideRgb color_;
  Floats covered_;
  Floats stretch_;
  Floats shear_;
};

}  // namespace ferry
