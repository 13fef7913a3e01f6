#pragma once

#include "shading/bsdf/lobe.h"

namespace ferry {

// The light that goes diffusely through the surface, to walk beneath it. No light can be sampled
// for it here, so it counts as a delta lobe.
struct SubsurfaceLobe {
  WideRgb entering;
  WideRgb color;  // The share of that which would come out of a thick piece again.

  Floats importance() const {
    constexpr float kLeastColor = 0.01f;  // Some light gets through a thin piece of any colour.
    return average(entering) * max(average(color), kLeastColor);
  }
  static Floats alpha() { return 0; }
  static BsdfValues evaluate(const WideVec3& /*wi*/) { return {}; }
  LobeSamples sample(WideVec2 u, Floats /*u_side*/) const {
    return {.found = true,
            .wi = other_side(sample_cosine_hemisphere(u)),
            .delta_weight = entering,
            .enters = true};
  }
};

}  // namespace ferry
