#pragma once

#include "base/math/vector.h"
#include "base/texel_image.h"

namespace ferry::harbor {

// The light at one time of day. It is painted by eye, not simulated.
struct Sky {
  Vec3f toward_sun;  // Of any length.
  Rgb sunlight;      // Its irradiance, which is not in the image.
  Rgb zenith;
  Rgb horizon;
  Rgb glow;  // Around the sun.
  Rgb cloud_light;
  Rgb cloud_shade;
};

// A latitude-longitude map, half as high as it is wide.
TexelImage paint_sky(const Sky& sky, uint32_t width, uint64_t seed);

}  // namespace ferry::harbor
