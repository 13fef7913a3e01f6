#include "import/usd/materials.h"

#include "import/vertex_colors.h"

namespace ferry::usd {
namespace {

using enum TextureTarget;
using P = SurfaceParameters;

constexpr float kMaxEmission = 1e24f;
constexpr float kMaxIor = 100;

template <typename T>
struct Parameter {
  std::string_view name;
  T P::*member;
  TextureTarget target;
};

constexpr Parameter<Rgb> kColors[] = {{"base_color", &P::base_color, kBaseColor},
                                      {"specular_color", &P::specular_color, kSpecularColor}};
constexpr Parameter<float> kWeights[] = {
    {"metalness", &P::metalness, kMetalness},
    {"roughness", &P::roughness, kRoughness},
    {"specular_weight", &P::specular_weight, kSpecularWeight},
    {"transmission_weight", &P::transmission_weight, kTransmissionWeight},
    {"coat_weight", &P::coat_weight, kCoatWeight},
    {"coat_roughness", &P::coat_roughness, kCoatRoughness}};

void read_constants(const Json& fields, SurfaceParameters& surface) {
  const auto number = [&](std::string_view name, float fallback, float least, float most) {
    const double value = fields["inputs"][name]["factor"].at(0).number_or(fallback);
    return clamp(static_cast<float>(value), least, most);
  };
  surface.ior = number("ior", surface.ior, 1, kMaxIor);
  surface.coat_ior = number("coat_ior", surface.coat_ior, 1, kMaxIor);
  surface.coat_darkening = number("coat_darkening", surface.coat_darkening, 0, 1);
  surface.thin_walled = number("thin_walled", 0, 0, 1) > 0 ? 1 : 0;
  const bool emits = !is_black(surface.emission);
  surface.emits_both_sides = emits && fields["emits_both_sides"].boolean_or(false) ? 1 : 0;
}

}  // namespace

void Materials::add(const Record& record) {
  const Json fields = record.fields();
  Material material{fields["name"].text()};
  SurfaceParameters& surface = material.parameters;
  for (const auto& [name, member, target] : kColors) {
    surface.*member =
        saturate(bind(record, name, target, TextureUse::kColor, surface.*member, material));
  }
  for (const auto& [name, member, target] : kWeights) {
    const Rgb fallback = Rgb::gray(surface.*member);
    surface.*member =
        saturate(bind(record, name, target, TextureUse::kNumber, fallback, material)).r;
  }
  const Rgb emission = bind(record, "emission", kEmission, TextureUse::kColor, {}, material);
  for (int i = 0; i < 3; ++i) surface.emission[i] = clamp(emission[i], 0.0f, kMaxEmission);
  bind(record, "normal", kNormal, TextureUse::kCoverage, {}, material);
  bind_cut_out(record, material);
  read_constants(fields, surface);

  const bool uses_palette = fields["uses_palette"].boolean_or(false);
  if (uses_palette) {
    const ImageSource palette = palette_image();
    sink_.add_texture(palette);
    material.bindings.push_back({.texture = palette.key, .target = kBaseColor});
  }
  materials_[fields["key"].text()] = {std::make_shared<const Material>(std::move(material)),
                                      read_displacement(record), uses_palette};
}

const CagePart& Materials::find(const Json& key) const {
  const auto found = materials_.find(key.text());
  if (found == materials_.end()) key.fail("names no material");
  return found->second;
}

Rgb Materials::bind(const Record& record, std::string_view name, TextureTarget target,
                    TextureUse use, Rgb fallback, Material& material) {
  const Json json = record.fields()["inputs"][name];
  if (!json) return fallback;
  const auto [texture, binding] = textures_.read(json, use, record.place());
  if (texture.pattern) {
    add_images(*texture.pattern, &SceneSink::add_texture, sink_);
    material.bindings.emplace_back(binding).target = target;
  }
  return texture.factor;
}

void Materials::bind_cut_out(const Record& record, Material& material) {
  const Json json = record.fields()["inputs"]["alpha"];
  if (!json) return;
  auto [texture, binding] = textures_.read(json, TextureUse::kCoverage, record.place());
  binding.target = kAlpha;
  binding.strength = saturate(texture.factor).r;
  if (texture.pattern) add_images(*texture.pattern, &SceneSink::add_mask, sink_);
  if (texture.pattern || binding.strength < 1) material.bindings.push_back(binding);
}

std::optional<Displacement> Materials::read_displacement(const Record& record) {
  const Json json = record.fields()["inputs"]["displacement"];
  if (!json) return std::nullopt;
  const auto [texture, binding] = textures_.read(json, TextureUse::kNumber, record.place());
  if (!texture.pattern)
    return Displacement{.image = udim_gap(1, record.place(), {}), .offset = texture.factor.r};
  Displacement displacement{.image = texture.pattern->source, .binding = binding};
  for (const auto& [number, tile] : texture.pattern->tiles)
    displacement.tiles[number] = tile->source;
  return displacement;
}

}  // namespace ferry::usd
