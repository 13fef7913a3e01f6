#pragma once

#include "base/rgb.h"
#include "shading/texture_binding.h"

namespace ferry {

// The point that is being lit. It holds only what a path's record does, so that whoever finishes
// the next ray can work out the same pdf.
struct Receiver {
  Vec3f position;
  // The side that takes light, or zero for both. It is rounded to within kNormalError radians, so
  // a light that far under its horizon must still have a chance.
  Vec3f normal;

  static constexpr float kNormalError = 0.02f;
  // Added to a cosine, it leaves a light at that limit a fair chance and not a vanishing one.
  static constexpr float kHorizonSlack = 1.5f * kNormalError;

  bool is_lit_from_both_sides() const { return normal == Vec3f{}; }
};

struct LightSample {
  Vec3f direction;  // Of unit length.
  float distance;   // Where a shadow ray ends, clear of the light's own surface; may be infinite.
  Rgb radiance;     // Incident; for a delta light, the irradiance on a surface that faces it.
  float pdf;  // Over solid angle, the choice of light included; for a delta light, that alone.
  bool is_delta;
  const TextureBinding* texture = nullptr;  // If set, its value at `uv` multiplies `radiance`.
  Vec2f uv;
};

struct Emission {
  Rgb radiance;
  float pdf = 0;  // With which `Lights::sample` would have chosen this direction and light.
};

}  // namespace ferry
