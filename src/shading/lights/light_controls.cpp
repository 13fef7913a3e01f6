#include "shading/lights/light_controls.h"

#include "base/math/colorimetry.h"
#include "base/math/elementary.h"

namespace ferry {
namespace {

constexpr float kFaintest = 1e-24f;

Rgb at_least(Rgb color, float least) {
  return {max(color.r, least), max(color.g, least), max(color.b, least)};
}

// What is left of each channel of ACEScg without the light that clipping to Rec. 709 adds.
Rgb share_without_clipping(Rgb stated) {
  const Rgb clipped = at_least(stated, 0);
  if (clipped == stated || max_component(clipped) < kFaintest) return Rgb::gray(1);
  return at_least(acescg_from_rec709(stated), 0) / acescg_from_rec709(clipped);
}

}  // namespace

NameKey object_under(const Light& light) {
  const MeshShape* mesh = mesh_of(light);
  return mesh == nullptr || mesh->object.empty() ? 0 : name_key(mesh->object);
}

Rgb scaled_light(Rgb color, Rgb factor) {
  if (factor == Rgb::gray(1)) return color;
  constexpr float kBrightest = 1e24f;
  // To limit one channel of a colour that is beyond Rec. 709 could make its light negative.
  if (color != at_least(color, 0) && max_component(color * factor) > kBrightest)
    return color / max_component(color) * kBrightest;
  const Rgb scaled = color * factor;
  return {min(scaled.r, kBrightest), min(scaled.g, kBrightest), min(scaled.b, kBrightest)};
}

// The factor acts on the clipped colour, as it does on any other. Each channel of ACEScg then loses
// the share that clipping had added to it. So a tint does not jump at the edge of Rec. 709.
Rgb scaled_light(Rgb stated, Rgb factor, ColorSpace gamut) {
  const Rgb scaled = scaled_light(at_least(stated, 0), at_least(factor, 0));
  if (gamut == ColorSpace::kRec709 || !(is_beyond_rec709(stated) || is_beyond_rec709(factor)))
    return scaled;
  const Rgb wide = acescg_from_rec709(scaled) *
                   (share_without_clipping(stated) * share_without_clipping(factor));
  return max_component(wide) < kFaintest ? Rgb{} : light_from_acescg(wide);
}

Rgb filtered_light(Rgb light, Rgb filter) {
  const bool is_wide = is_beyond_rec709(light) || is_beyond_rec709(filter);
  if (!is_wide || filter == Rgb::gray(filter.r)) return scaled_light(light, filter);
  return scaled_light(light, filter, ColorSpace::kAcescg);
}

LightControls::LightControls(const Shot& shot, VisibilityFinder find_visibility,
                             std::shared_ptr<const LinkTable> receivers)
    : find_visibility_(std::move(find_visibility)),
      takes_acescg_(shot.color_space == ColorSpace::kAcescg && !shot.convert_colors),
      gamut_(shot.convert_colors ? shot.color_space : ColorSpace::kRec709),
      groups_(shot),
      receivers_(shot.lights, &Light::illuminates),
      blockers_(shot.lights, &Light::shadowed_by),
      receiver_table_(std::move(receivers)),
      filters_(std::make_shared<const LightFilters>(shot.lights)) {
  shows_only_the_start_ = shot.shutter_range[1] == 0;
  for (const GroupSetting& group : shot.groups) factors_[group.name] = group.tint * group.gain;
}

bool LightControls::sees_vary(const Light& light) const {
  return shows_only_the_start_ ? !light.dark.empty() : varies(light);
}

Rgb LightControls::color(Rgb stated, const Light& light, Rgb factor) const {
  if (light.exposure != 0) factor *= to_float(elementary::exp2(double{light.exposure}));
  if (light.temperature) {
    const Rgb glow = color_of_temperature(*light.temperature);
    factor *= takes_acescg_ ? acescg_from_rec709(glow) : glow;
  }
  return scaled_light(stated, factor, gamut_);
}

AreaLightVisibility LightControls::visibility_of(const Light& light) const {
  return find_visibility_ ? find_visibility_(object_under(light)) : AreaLightVisibility{};
}

LightTraits LightControls::traits(const Light& light) const {
  const auto* area = std::get_if<AreaLight>(&light.source);
  const bool is_off_camera = area != nullptr && visibility_of(light).is_off_camera;
  const MeshShape* mesh = mesh_of(light);
  const float opacity = mesh != nullptr ? mesh->opacity : 1;
  return {groups_.of(light),
          receivers_.of(light),
          blockers_.of(light),
          light.visible_to_camera && !is_off_camera,
          light.visible_in_reflections,
          light.casts_shadows,
          area == nullptr || area->opaque,
          false,
          true,
          light.visible_in_mirrors,
          light.diffuse * opacity,
          light.specular * opacity,
          filters_->of(light)};
}

Rgb LightControls::factor_of(std::string_view group) const {
  const auto found = factors_.find(group);
  return found == factors_.end() ? Rgb::gray(1) : found->second;
}

}  // namespace ferry
