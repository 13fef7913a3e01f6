#pragma once

#include "base/math/pixel.h"

namespace ferry {

// Names the sample that a ray belongs to. Every ray has one, and all the rays of a path have the
// same. With the shot it gives their random numbers, their time and their place in the film.
struct RayKey {
  Pixel pixel;
  uint16_t sample = 0;

  friend bool operator==(RayKey, RayKey) = default;
};

}  // namespace ferry
