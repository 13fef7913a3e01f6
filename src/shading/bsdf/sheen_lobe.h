#pragma once

#include "shading/bsdf/lobe.h"

namespace ferry {

// Reflection from fibres that stand on a surface, so that it is brightest at grazing angles. The
// facets have the distribution of Conty Estevez and Kulla (2017), as in glTF. Their masking is
// Smith's, from a table that is integrated at first use. The lobe is reciprocal, and is sampled
// evenly over the hemisphere.
class SheenLobe {
 public:
  // The colour and the roughness are in [0, 1].
  SheenLobe(const WideVec3& wo, const WideRgb& color, Floats roughness);

  // The share of the light that its brightest channel reflects, and so keeps from the layers below.
  Floats importance() const { return albedo_; }
  static Floats alpha() { return 1; }
  BsdfValues evaluate(const WideVec3& wi) const;
  static LobeSamples sample(WideVec2 u, Floats /*u_side*/) { return {true, sample_cone(u, 1)}; }

 private:
  WideVec3 wo_;
  WideRgb color_;
  Floats roughness_;
  Floats hidden_from_wo_;
  Floats albedo_;
};

}  // namespace ferry
