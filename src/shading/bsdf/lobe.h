#pragma once

#include "base/math/lanes.h"
#include "base/sampling/warp.h"

// Lobes are the terms whose sum is a Bsdf. Each is made for one wo in each lane, and is already
// scaled by what the layers above it let through. They have the same members:
//
//   importance()    roughly its albedo; more than zero if it scatters at all, and only then do the
//                   others mean anything
//   alpha()         its GGX alpha: one if diffuse, zero if it is a delta lobe
//   evaluate(wi)    its value and its own density; not for a delta lobe
//   sample(u, v)    a direction, where v chooses between reflection and transmission
namespace ferry {

struct BsdfValues {
  WideRgb value;  // f(wo, wi) |cos(wi)|
  Floats pdf;
};

inline BsdfValues select(Mask mask, const BsdfValues& a, const BsdfValues& b) {
  return {select(mask, a.value, b.value), select(mask, a.pdf, b.pdf)};
}

struct LobeSamples {
  Mask found;
  WideVec3 wi;
  WideRgb delta_weight;  // For a delta lobe alone; any other is weighed by evaluating it.
  Mask straight =
      false;            // It went through a pane, which is a delta event whatever the lobe's alpha.
  Mask enters = false;  // It starts a walk under the surface.
};

inline WideVec3 other_side(const WideVec3& w) { return {w.x, w.y, -w.z}; }

}  // namespace ferry
