#pragma once

#include "base/math/lanes.h"

namespace ferry {

// How a diffuse surface that is rough, such as plaster, differs from Lambert's law: it is brighter
// toward the light. There are two models, both reciprocal. The classic one is Oren and Nayar's
// qualitative model (1994), which loses the light that meets a second facet. The other gives that
// light back (Portsmouth, Kutz and Hill 2024), as OpenPBR asks.
class OrenNayar {
 public:
  // The roughness and the albedo are in [0, 1].
  OrenNayar(const WideVec3& wo, Floats roughness, const WideRgb& albedo, Mask is_classic)
      : wo_(wo), roughness_(roughness), is_classic_(is_classic) {
    const Floats variance = square(roughness);
    const Floats even = 1 / (1 + (0.5f - 2 / (3 * kPi)) * roughness);
    even_ = select(is_classic, 1 - 0.5f * variance / (variance + 0.33f), even);
    backward_ = select(is_classic, 0.45f * variance / (variance + 0.09f), roughness * even);

    const Floats kept = even * (1 + (2.0f / 3 - 28 / (15 * kPi)) * roughness);
    const WideRgb series = albedo * kept / (WideRgb::gray(1) - albedo * (1 - kept));
    returned_ = series * select(is_classic, 0, lost(wo.z) / max(1 - kept, 1e-7f));
  }

  // The factor on Lambert's value, for wi.z > 0. It is exactly one where the roughness is zero.
  WideRgb operator()(const WideVec3& wi) const {
    const Floats along = wo_.x * wi.x + wo_.y * wi.y;
    const Floats slope = select(along > 0, along / max(wo_.z, wi.z), select(is_classic_, 0, along));
    const WideRgb factor = WideRgb::gray(even_ + backward_ * slope) + returned_ * lost(wi.z);
    return select(roughness_ > 0, factor, WideRgb::gray(1));
  }

 private:
  // What a white surface does not reflect at once, by the polynomial of the second paper.
  Floats lost(Floats cosine) const {
    const Floats x = 1 - cosine;
    const Floats fit =
        x * (0.0571085289f + x * (0.491881867f + x * (-0.332181442f + x * 0.0714429953f)));
    return max(1 - even_ - backward_ * fit, 0);
  }

  WideVec3 wo_;
  Floats roughness_;
  Mask is_classic_;
  Floats even_;
  Floats backward_;
  WideRgb returned_;
};

}  // namespace ferry
