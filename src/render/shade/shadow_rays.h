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
  return {shadow.light, shadow.label.group, shadow.states, shadow.caught,
          frame.clamp.mark(shadow.key.sample, shadow.label.is_indirect)};
}

// Completes the landing's last shadow ray, which starts within `solids`, and carries the light as
// if nothing lay between. It applies the light's texture and controls, and what the ray travels
// through. It drops the ray if that is black, or its light casts no shadows. Returns false if a
// page was lacking.
[[gnu::always_inline]] inline bool finish_shadow(const Frame& frame, const SolidStack& solids,
                                                 SampledLight light, LaneTexturing textures,
                                                 Landing& landing) {
  ShadowRay& shadow = landing.scatter.shadows.back();
  const LightTraits& traits = light.origin.traits;
  shadow.key = landing.path->key;
  shadow.label = {traits.group, landing.path->scatterings() > 0, traits.blockers};
  if (!solids.empty())
    shadow.label.within = frame.objects.solids().priority_within(solids, traits.blockers);
  if (frame.film.paths() && !traits.is_of_the_shot) shadow.states.end_in_glow();
  bool has_page = true;
  if (light.origin.texture != nullptr) {
    const std::optional<Rgb> texel = textures.texturing.look_up(textures.lane, light.origin);
    has_page = texel.has_value();
    shadow.light = has_page ? shadow.light * frame.colors.tint(*texel, light.radiance) : Rgb{};
  }
  if (frame.has_media && traits.casts_shadows) {
    const auto [unabsorbed, unscattered] =
        frame.media.along(shadow.ray, shadow.distance, solids, traits.blockers);
    shadow.light *= unabsorbed * unscattered;
  }

  const bool is_lit = !is_black(shadow.light) &&
                      !frame.objects.is_left_out(landing.path->caught, light.origin.object);
  if (is_lit && !traits.casts_shadows) landing.scatter.add_light(light_of(frame, shadow));
  if (!is_lit || !traits.casts_shadows) landing.scatter.shadows.pop_back();
  return has_page;
}

}  // namespace ferry
