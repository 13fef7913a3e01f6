#pragma once

#include "render/shade/landing.h"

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

// What a shadow ray brings if nothing is in its way.
inline Contribution light_of(const Frame& frame, const ShadowRay& shadow) {
  return {shadow.light, shadow.label.group, shadow.passes,
          frame.clamp.mark(shadow.key.sample, shadow.label.is_indirect)};
}

// Completes a shadow ray that starts within `solids`, and carries the light as if nothing lay
// between. It applies the light's texture and controls, and what the ray travels through. The
// landing then casts it, unless it is black or its light casts no shadows. Returns false if a page
// was lacking.
[[gnu::always_inline]] inline bool cast_shadow(const Frame& frame, ShadowRay shadow,
                                               SolidStack solids, SampledLight light,
                                               LaneTexturing textures, Landing& landing) {
  const LightTraits& traits = light.origin.traits;
  shadow.key = landing.path->key;
  shadow.label = {traits.group, landing.path->scatterings() > 0, traits.blockers};
  if (light.origin.texture != nullptr) {
    const std::optional<Rgb> texel = textures.texturing.look_up(textures.lane, light.origin);
    if (!texel) return false;
    shadow.light *= frame.colors.tint(*texel, light.radiance);
  }
  if (frame.has_media && traits.casts_shadows) {
    const auto [unabsorbed, unscattered] =
        frame.media.along(shadow.ray, shadow.distance, solids, traits.blockers);
    shadow.light *= unabsorbed * unscattered;
  }

  if (is_black(shadow.light)) return true;
  if (traits.casts_shadows) {
    landing.scatter.shadows.push_back(shadow);
  } else {
    landing.scatter.add_light(light_of(frame, shadow));
  }
  return true;
}

}  // namespace ferry
