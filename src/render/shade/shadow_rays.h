#pragma once

#include "render/shade/shade.h"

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

// The share of a shadow ray's light that gets through the fog or the solid that it starts in. A
// shadow ray that reaches its light leaves no solid that is among its blockers, so the whole
// attenuation is known when the ray is made. Any other solid takes nothing from it.
Rgb transmittance_along(const Frame& frame, Ray ray, float distance, const SolidStack& solids,
                        LinkSet blockers);

// Completes a shadow ray that carries the light as if nothing lay between. It applies the light's
// texture and controls, and what the ray travels through. The ray then goes into
// `slot`, unless it is black or its light casts no shadows. Returns false if a page was lacking.
[[gnu::always_inline]] inline bool cast_shadow(const Frame& frame, ShadowRay shadow,
                                               SampledLight light, LaneTexturing textures,
                                               Landing& landing, std::optional<ShadowRay>& slot) {
  const LightTraits& traits = light.origin.traits;
  Rgb& color = shadow.light.color;
  shadow.light.group = traits.group;
  shadow.extras.link = traits.blockers;
  if (light.origin.texture != nullptr) {
    const std::optional<Rgb> texel = textures.texturing.look_up(textures.lane, light.origin);
    if (!texel) return false;
    color *= frame.colors.tint(*texel, light.radiance);
  }
  if (frame.has_media && traits.casts_shadows) {
    color *= transmittance_along(frame, shadow.ray, shadow.distance, shadow.extras.solids,
                                 traits.blockers);
  }
  shadow.extras.solids = {};
  shadow.extras.salt = frame.salt_of(landing.path->sample);
  shadow.extras.clamped_sample =
      frame.clamp.mark(landing.path->sample, landing.path->scatterings() + 1);

  if (is_black(color)) return true;
  if (traits.casts_shadows) {
    slot = shadow;
  } else {
    landing.scatter.add_light(shadow.contribution());
  }
  return true;
}

}  // namespace ferry
