#include "render/shadow_rays.h"

namespace ferry {

bool cast_shadow(const Frame& frame, ShadowRay shadow, SampledLight light, LaneTexturing textures,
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

  // No shadow ray that arrives has left its medium, so all its dimming is known now.
  if (traits.casts_shadows && shadow.extras.medium != 0) {
    color *= frame.materials.transmittance(shadow.extras.medium, shadow.distance);
  } else if (traits.casts_shadows && frame.fog.is_there() &&
             frame.objects.fog_blocks(traits.blockers)) {
    color *= frame.fog.transmittance(shadow.ray, shadow.distance);
  }
  shadow.extras.medium = 0;

  color = landing.clamp.admit(color, landing.path->bounce + 1, frame.shot.clamp);
  if (is_black(color)) return true;
  if (traits.casts_shadows) {
    slot = shadow;
  } else {
    landing.scatter.add_light(shadow.contribution());
  }
  return true;
}

}  // namespace ferry
