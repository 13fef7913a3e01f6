#pragma once

#include <optional>

#include "base/rgb.h"
#include "base/warp.h"

// Lobes are the terms whose sum is a Bsdf. Each is made for one wo, and is already scaled by what
// the layers above it let through. They have the same members:
//
//   importance()    roughly its albedo, and more than zero if it scatters at all
//   alpha()         its GGX alpha: one if diffuse, zero if it is a delta lobe
//   evaluate(wi)    its value and its own density; not for a delta lobe
//   sample(u, v)    a direction, where v chooses between reflection and transmission
namespace ferry {

struct BsdfValue {
  Rgb value;  // f(wo, wi) |cos(wi)|
  float pdf = 0;
};

struct LobeSample {
  Vec3f wi;
  Rgb delta_weight;  // For a delta lobe alone; any other is weighed by evaluating it.
};

inline Vec3f other_side(Vec3f w) { return {w.x, w.y, -w.z}; }

}  // namespace ferry
