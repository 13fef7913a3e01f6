#pragma once

#include "render/shade.h"

namespace ferry {

// The light that a shadow ray is aimed at.
struct SampledLight {
  const LightOrigin& origin;
  Rgb radiance;  // As it was sampled, before any texture.
};

// Where one lane of a packet looks its textures up.
struct LaneTexturing {
  Texturing& texturing;
  int lane;
};

// Completes a shadow ray that carries the light as if nothing lay between. It applies the light's
// texture and controls, what the ray travels through, and the shot's clamp. The ray then goes into
// `slot`, unless it is black or its light casts no shadows. Returns false if a page was lacking.
bool cast_shadow(const Frame& frame, ShadowRay shadow, SampledLight light, LaneTexturing textures,
                 Landing& landing, std::optional<ShadowRay>& slot);

}  // namespace ferry
