#include "shading/material/material_overrides.h"

#include "base/math/elementary.h"

namespace ferry {
namespace {

// These keep an optical depth finite, for a colour of zero and for a ray that never ends.
constexpr float kLeastLeft = 1e-6f;
constexpr float kFarthest = 1e24f;

void take(const auto& given, auto& value) {
  if (given) value = *given;
}

// Onto another override, or onto a surface's extras.
void lay_extras_over(const MaterialOverride& above, auto& below) {
  take(above.coat_color, below.coat_color);
  take(above.sheen_color, below.sheen_color);
  take(above.sheen_roughness, below.sheen_roughness);
  take(above.anisotropy, below.anisotropy);
}

// Onto another override, or onto a surface's parameters.
void lay_over(const MaterialOverride& above, auto& below) {
  take(above.base_color, below.base_color);
  take(above.metalness, below.metalness);
  take(above.roughness, below.roughness);
  take(above.specular_weight, below.specular_weight);
  take(above.ior, below.ior);
  take(above.transmission_weight, below.transmission_weight);
  take(above.coat_weight, below.coat_weight);
  take(above.coat_roughness, below.coat_roughness);
  take(above.thin_walled, below.thin_walled);
  if constexpr (std::is_same_v<decltype(below), MaterialOverride&>) {
    lay_extras_over(above, below);
    take(above.anisotropy_rotation, below.anisotropy_rotation);
    take(above.transmission_color, below.transmission_color);
    take(above.transmission_depth, below.transmission_depth);
  }
}

}  // namespace

MaterialOverrides::MaterialOverrides(std::span<const MaterialOverride> overrides,
                                     const ColorConversion& colors)
    : is_empty_(overrides.empty()) {
  for (const MaterialOverride& one : overrides) {
    if (one.name == MaterialOverride::kEvery) {
      lay_over(one, of_the_rest_.values);
      for (auto& entry : by_name_) lay_over(one, entry.second.values);
    } else {
      lay_over(one, by_name_.try_emplace(name_key(one.name), of_the_rest_).first->second.values);
    }
  }
  finish(of_the_rest_, colors);
  for (auto& entry : by_name_) finish(entry.second, colors);
}

void MaterialOverrides::finish(Entry& entry, const ColorConversion& colors) {
  static_assert(kMaxMaterialOverrides < std::numeric_limits<Medium>::max());
  const MaterialOverride& values = entry.values;
  makes_sheets_ = makes_sheets_ || values.thin_walled.value_or(false);
  sets_extras_ = sets_extras_ || values.coat_color || values.sheen_color ||
                 values.sheen_roughness || values.anisotropy || values.anisotropy_rotation;
  if (values.transmission_color.value_or(Rgb::gray(1)) == Rgb::gray(1)) return;
  const Rgb left = colors(*values.transmission_color);
  Rgb& absorption = absorptions_.emplace_back();
  for (int i = 0; i < 3; ++i) {
    absorption[i] =
        -elementary::log(clamp(left[i], kLeastLeft, 1.0f)) / values.transmission_depth.value_or(1);
  }
  entry.medium = static_cast<Medium>(absorptions_.size());
}

const MaterialOverrides::Entry& MaterialOverrides::entry_of(NameKey name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? of_the_rest_ : found->second;
}

Medium MaterialOverrides::apply(NameKey name, SurfaceParameters& parameters) const {
  const Entry& entry = entry_of(name);
  lay_over(entry.values, parameters);
  return parameters.thin_walled == 0 && parameters.transmission_weight > 0 ? entry.medium : 0;
}

void MaterialOverrides::apply(NameKey name, SurfaceExtras& extras) const {
  const MaterialOverride& values = entry_of(name).values;
  lay_extras_over(values, extras);
  if (values.anisotropy) extras.anisotropy_model = AnisotropyModel::kOpenPbr;
  if (values.anisotropy_rotation) extras.anisotropy_rotation = *values.anisotropy_rotation / 360;
}

Rgb MaterialOverrides::transmittance(Medium medium, float distance) const {
  const Rgb depth = absorptions_.at(medium - 1) * min(distance, kFarthest);
  return {elementary::exp(-depth.r), elementary::exp(-depth.g), elementary::exp(-depth.b)};
}

}  // namespace ferry
