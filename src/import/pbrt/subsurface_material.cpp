#include "import/pbrt/material_library.h"

namespace ferry::pbrt {
namespace {

struct MeasuredMedium {
  std::string_view name;
  Rgb scattering;  // Reduced, and for each millimetre.
  Rgb absorption;
};

// As measured by Jensen et al. (2001). The first is pbrt's default.
constexpr MeasuredMedium kMeasured[] = {
    {"Wholemilk", {2.55f, 3.21f, 3.77f}, {0.0011f, 0.0024f, 0.014f}},
    {"Apple", {2.29f, 2.39f, 1.97f}, {0.003f, 0.0034f, 0.046f}},
    {"Chicken1", {0.15f, 0.21f, 0.38f}, {0.015f, 0.077f, 0.19f}},
    {"Chicken2", {0.19f, 0.25f, 0.32f}, {0.018f, 0.088f, 0.2f}},
    {"Cream", {7.38f, 5.47f, 3.15f}, {0.0002f, 0.0028f, 0.0163f}},
    {"Ketchup", {0.18f, 0.07f, 0.03f}, {0.061f, 0.97f, 1.45f}},
    {"Marble", {2.19f, 2.62f, 3}, {0.0021f, 0.0041f, 0.0071f}},
    {"Potato", {0.68f, 0.7f, 0.55f}, {0.0024f, 0.009f, 0.12f}},
    {"Skimmilk", {0.7f, 1.22f, 1.9f}, {0.0014f, 0.0025f, 0.0142f}},
    {"Skin1", {0.74f, 0.88f, 1.01f}, {0.032f, 0.17f, 0.48f}},
    {"Skin2", {1.09f, 1.59f, 1.79f}, {0.013f, 0.07f, 0.145f}},
    {"Spectralon", {11.6f, 20.4f, 14.9f}, {}}};

// The colour of a deep medium (van de Hulst's fit), under a boundary that sends `returned` of the
// light back in.
Rgb deep_albedo(Rgb absorption, Rgb reduced_scattering, float returned) {
  Rgb albedo;
  for (int i = 0; i < 3; ++i) {
    const float s = safe_sqrt(absorption[i] / max(absorption[i] + reduced_scattering[i], 1e-20f));
    const float bare = (1 - s) * (1 - 0.139f * s) / (1 + 1.17f * s);
    albedo[i] = bare * (1 - returned) / (1 - bare * returned);
  }
  return albedo;
}

// Egan and Hilgeman's fit to what a boundary reflects of diffuse light from within.
float inner_reflectance(float eta) {
  return eta > 1 ? clamp(-1.44f / square(eta) + 0.71f / eta + 0.668f + 0.0636f * eta, 0.0f, 0.99f)
                 : 0;
}

}  // namespace

void MaterialLibrary::add_subsurface(Statement& statement, Surface& surface) {
  surface.subsurface_weight = surface.specular_weight = Texture::constant(1);
  std::tie(surface.roughness, surface.anisotropy) = facets(statement, "");
  surface.ior = ior(statement, "eta", 1.33f);
  surface.subsurface_anisotropy = clamp(static_cast<float>(statement.number("g", 0)), -1.0f, 1.0f);
  const float scale = clamp(static_cast<float>(statement.number("scale", 1)), 1e-12f, 1e12f);
  const std::string name = statement.string("name");
  const auto find = [&](const char* key) {
    return textures_.find(statement, key, TextureUse::kColor);
  };
  if (const auto reflectance = find("reflectance");
      reflectance && name.empty() && !find("sigma_a")) {
    surface.subsurface_color = *reflectance;
    surface.mean_free_path = color(statement, "mfp", 1);
    surface.mean_free_path.factor *= scale;
    return;
  }

  const MeasuredMedium* medium = std::ranges::find(kMeasured, name, &MeasuredMedium::name);
  if (medium != std::end(kMeasured)) {
    surface.subsurface_anisotropy = 0;
  } else {
    medium = kMeasured;
    if (!name.empty()) {
      statement.unsupported(context_, Unsupported::kSubsurface,
                            fmt::format(": the medium \"{}\" is drawn as milk", printable(name)));
    }
  }
  const auto coefficient = [&](const char* key, Rgb measured) {
    const std::optional<Texture> stated = find(key);
    return stated && name.empty() ? *stated : Texture{measured};
  };
  const Texture absorption = coefficient("sigma_a", medium->absorption);
  const Texture scattering = coefficient("sigma_s", medium->scattering);
  const float kept = 1 - surface.subsurface_anisotropy;
  const float returned = inner_reflectance(surface.ior);
  surface.subsurface_color = combine(
      fmt::format("deep albedo {} {}", kept, returned), TextureUse::kColor,
      [=](Rgb a, Rgb s, Rgb) { return deep_albedo(a, s * kept, returned); }, absorption,
      scattering);

  // A computed texture stops at one, so it holds each path's share of the longest that it allows.
  const Rgb densest = absorption.factor + scattering.factor;
  const float range = absorption.pattern || scattering.pattern ? 16 : 1;
  const float least = max(std::min({densest.r, densest.g, densest.b}), 1e-6f) / range;
  const auto share = [least](Rgb a, Rgb s, Rgb) {
    const Rgb both = a + s;
    return Rgb::gray(least) / Rgb{max(both.r, least), max(both.g, least), max(both.b, least)};
  };
  surface.mean_free_path = combine(fmt::format("free path {}", least), TextureUse::kColor, share,
                                   absorption, scattering);
  surface.mean_free_path.factor *= 1 / (least * scale);
}

}  // namespace ferry::pbrt
