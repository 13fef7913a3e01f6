#pragma once

#include "base/math/rgb.h"

namespace ferry {

// Enforces a shot's `clamp` on one contribution, and keeps its hue. `scatterings` counts the
// surfaces between the emitter and the camera, and light is indirect from two on.
//
// Each contribution is limited by itself. A shadow ray never reports back to its path, so a budget
// for the whole path would be spent on light that is then blocked.
inline Rgb clamp_indirect(Rgb light, uint32_t scatterings, double limit) {
  if (limit == 0 || scatterings < 2) return light;
  const float brightest = max_component(light);
  return brightest <= to_float(limit) ? light : light * (to_float(limit) / brightest);
}

}  // namespace ferry
