#pragma once

#include "base/math/vector.h"

namespace ferry {

// The axes of a light that points some way, named as those of a camera in its place would be. They
// have unit length and are at right angles.
struct Aim {
  // If `toward_top` is of no use, as +y is to a light that points straight down, -z is taken
  // instead, and failing that +y.
  Aim(Vec3d direction, Vec3d toward_top) : forward(normalize(direction)) {
    constexpr double kLeastSine = 1e-6;
    for (const Vec3d& top : {toward_top, Vec3d{0, 0, -1}, Vec3d{0, 1, 0}}) {
      right = cross(forward, normalize_or(top, {}));
      if (length(right) > kLeastSine) break;
    }
    right = normalize(right);
    up = cross(right, forward);
  }

  Vec3d forward;
  Vec3d right;
  Vec3d up;
};

}  // namespace ferry
