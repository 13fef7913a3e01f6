#include "shading/lights/light_controls.h"

#include "base/math/colorimetry.h"
#include "base/math/elementary.h"

namespace ferry {

Rgb scaled_light(Rgb color, Rgb factor) {
  if (factor == Rgb::gray(1)) return color;
  constexpr float kBrightest = 1e24f;
  const Rgb scaled = color * factor;
  return {min(scaled.r, kBrightest), min(scaled.g, kBrightest), min(scaled.b, kBrightest)};
}

LightControls::LightControls(const Shot& shot, AreaLightVisibility areas)
    : areas_(areas),
      takes_acescg_(shot.color_space == ColorSpace::kAcescg && !shot.convert_colors),
      groups_(shot),
      receivers_(shot.lights, &Light::illuminates),
      blockers_(shot.lights, &Light::shadowed_by) {
  for (const GroupSetting& group : shot.groups) factors_[group.name] = group.tint * group.gain;
}

Rgb LightControls::color(Rgb stated, const Light& light) const {
  Rgb factor = factor_of(LightGroups::name_of(light));
  if (light.exposure != 0) factor *= to_float(elementary::exp2(double{light.exposure}));
  if (light.temperature) {
    const Rgb glow = color_of_temperature(*light.temperature);
    factor *= takes_acescg_ ? acescg_from_rec709(glow) : glow;
  }
  return scaled_light(stated, factor);
}

LightTraits LightControls::traits(const Light& light) const {
  const auto* area = std::get_if<AreaLight>(&light.source);
  const bool is_off_camera = areas_.is_off_camera && area != nullptr;
  return {groups_.of(light),
          receivers_.of(light),
          blockers_.of(light),
          light.visible_to_camera && !is_off_camera,
          light.visible_in_reflections,
          light.casts_shadows,
          area == nullptr || area->opaque};
}

Rgb LightControls::factor_of(std::string_view group) const {
  const auto found = factors_.find(group);
  return found == factors_.end() ? Rgb::gray(1) : found->second;
}

}  // namespace ferry
