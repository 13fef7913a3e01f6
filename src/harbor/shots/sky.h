#pragma once

#include "base/math/vector.h"
#include "scene/blobs.h"
#include "scene/scene_part.h"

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
  float cloud_opacity = 0.9f;
};

// A latitude-longitude map, half as high as it is wide.
Asset bake_sky(AssetKey key, const Sky& sky, uint32_t width, uint64_t seed, BlobSink& blobs);
// It must have been baked.
BlobId find_sky(const ScenePart& whole, AssetKey key);

}  // namespace ferry::harbor
