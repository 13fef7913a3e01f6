#include "import/pbrt/hair_material.h"

#include "base/math/elementary.h"

namespace ferry::pbrt {
namespace {

using enum TextureUse;

// Ferry's melanin cannot say more than this.
constexpr float kMostPigment = 9;

Rgb transmittance(Rgb absorption, Rgb, Rgb) {
  return {elementary::exp(-absorption.r), elementary::exp(-absorption.g),
          elementary::exp(-absorption.b)};
}

Rgb through_pigments(Rgb dark, Rgb red, Rgb) {
  return transmittance(Rgb{0.419f, 0.697f, 1.37f} * dark.g + Rgb{0.187f, 0.4f, 1.05f} * red.g, {},
                       {});
}

// pbrt takes the first of the three ways that is given.
NamedInputs read_color(Statement& statement, TextureLibrary& textures) {
  statement.accept({"reflectance", "color", "eumelanin", "pheomelanin"});
  if (const auto absorption = textures.find(statement, "sigma_a", kColor, SpectrumUse::kIndex))
    return {{"hair_transmittance", combine("transmittance", kColor, transmittance, *absorption)}};
  for (const char* name : {"reflectance", "color"}) {
    if (const auto color = textures.find(statement, name, kColor)) return {{"hair_color", *color}};
  }
  const float usual = statement.has_parameter("pheomelanin") ? 0 : 1.3f;
  const Texture dark = textures.get(statement, "eumelanin", kNumber, usual);
  const Texture red = textures.get(statement, "pheomelanin", kNumber, 0);
  const float all = max(dark.number(), 0.0f) + max(red.number(), 0.0f);
  if (dark.pattern || red.pattern || all > kMostPigment)
    return {{"hair_transmittance", combine("pigments", kColor, through_pigments, dark, red)}};
  return {{"hair_melanin", Texture::constant(1 - elementary::exp(-all))},
          {"hair_redness", Texture::constant(saturate(red.number() / all))}};
}

}  // namespace

NamedInputs read_hair(Statement& statement, TextureLibrary& textures) {
  NamedInputs inputs = read_color(statement, textures);
  inputs["hair_roughness"] = textures.get(statement, "beta_m", kNumber, 0.3f);
  inputs["hair_radial_roughness"] = textures.get(statement, "beta_n", kNumber, 0.3f);
  // pbrt's scales throw the first highlight toward a curve's end, and Ferry's toward its start.
  inputs["hair_tilt"] = textures.get(statement, "alpha", kNumber, 2);
  inputs["hair_tilt"].factor *= -1.0f / 360;
  return inputs;
}

}  // namespace ferry::pbrt
