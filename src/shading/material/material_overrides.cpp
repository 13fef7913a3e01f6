#include "shading/material/material_overrides.h"

#include "base/error.h"
#include "base/math/elementary.h"

namespace ferry {
namespace {

// These keep an optical depth finite, for a colour of zero and for a ray that never ends.
constexpr float kLeastLeft = 1e-6f;
constexpr float kFarthest = 1e24f;

}  // namespace

void MaterialOverrides::Entry::take(const MaterialOverride& above) {
  size_t taken = 0;
  for_each_parameter([&]<typename Row>(const Row& parameter) {
    auto value = above.find<typename Row::InShot>(parameter.name);
    if (!value) return;
    if constexpr (std::is_same_v<typename Row::InShot, float>) *value /= parameter.rules.shot_scale;
    parameter.in(parameters, extras) = *value;
    given.set(parameter.row);
    ++taken;
  });
  FERRY_ASSERT(taken == above.values.size());
  gives_anisotropy = gives_anisotropy || above.values.contains("anisotropy");
  transmission_color = above.transmission_color.value_or(transmission_color);
  transmission_depth = above.transmission_depth.value_or(transmission_depth);
  volume_density = above.volume_density.value_or(volume_density);
  volume_emission = above.volume_emission.value_or(volume_emission);
  if (above.volume_color) volume_color = above.volume_color;
  if (above.volume_anisotropy) volume_anisotropy = above.volume_anisotropy;
}

template <typename Record>
[[gnu::flatten]] void MaterialOverrides::Entry::lay_over(Record& below,
                                                         const Record& values) const {
  if (given.none()) return;
  for_each_parameter<Record>([&](const auto& parameter) {
    if (given[parameter.row]) below.*parameter.member = values.*parameter.member;
  });
}

MaterialOverrides::MaterialOverrides(std::span<const MaterialOverride> overrides,
                                     const ColorConversion& colors)
    : is_empty_(overrides.empty()) {
  for (const MaterialOverride& one : overrides) {
    changes_volumes_ = changes_volumes_ || one.volume_density || one.volume_emission ||
                       one.volume_color || one.volume_anisotropy;
    if (one.name == MaterialOverride::kEvery) {
      of_the_rest_.take(one);
      for (auto& entry : by_name_) entry.second.take(one);
    } else {
      by_name_.try_emplace(name_key(one.name), of_the_rest_).first->second.take(one);
    }
  }
  finish(of_the_rest_, colors);
  for (auto& entry : by_name_) finish(entry.second, colors);
}

void MaterialOverrides::finish(Entry& entry, const ColorConversion& colors) {
  static_assert(kMaxMaterialOverrides < std::numeric_limits<Medium>::max());
  makes_sheets_ = makes_sheets_ || entry.parameters.thin_walled != 0;
  for_each_parameter<SurfaceExtras>(
      [&](const auto& parameter) { sets_extras_ = sets_extras_ || entry.given[parameter.row]; });
  if (entry.transmission_color == Rgb::gray(1)) return;
  const Rgb left = colors(entry.transmission_color);
  Rgb& absorption = absorptions_.emplace_back();
  for (int i = 0; i < 3; ++i) {
    absorption[i] = -elementary::log(clamp(left[i], kLeastLeft, 1.0f)) / entry.transmission_depth;
  }
  entry.medium = static_cast<Medium>(absorptions_.size());
}

const MaterialOverrides::Entry& MaterialOverrides::entry_of(NameKey name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? of_the_rest_ : found->second;
}

void MaterialOverrides::apply(NameKey name, SurfaceParameters& parameters) const {
  const Entry& entry = entry_of(name);
  entry.lay_over(parameters, entry.parameters);
}

void MaterialOverrides::apply(NameKey name, SurfaceExtras& extras) const {
  const Entry& entry = entry_of(name);
  entry.lay_over(extras, entry.extras);
  if (entry.gives_anisotropy) extras.anisotropy_model = AnisotropyModel::kOpenPbr;
}

VolumeLook MaterialOverrides::applied(NameKey name, VolumeLook look) const {
  const Entry& entry = entry_of(name);
  if (const std::optional<Rgb> albedo = entry.volume_color) {
    const Rgb extinction = look.extinction();
    look.scattering = extinction * *albedo;
    look.absorption = extinction * Rgb{1 - albedo->r, 1 - albedo->g, 1 - albedo->b};
  }
  look.absorption = look.absorption * entry.volume_density;
  look.scattering = look.scattering * entry.volume_density;
  look.emission *= entry.volume_emission;
  look.anisotropy = entry.volume_anisotropy.value_or(look.anisotropy);
  return look;
}

Rgb MaterialOverrides::transmittance(Medium medium, float distance) const {
  const Rgb depth = absorptions_.at(medium - 1) * min(distance, kFarthest);
  return {elementary::exp(-depth.r), elementary::exp(-depth.g), elementary::exp(-depth.b)};
}

}  // namespace ferry
