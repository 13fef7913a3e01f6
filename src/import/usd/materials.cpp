#include "import/usd/materials.h"

#include "shading/color_space.h"
#include "shading/material/parameter_table.h"

namespace ferry::usd {
namespace {

using enum TextureTarget;

// For vertex colours that are kept in ACEScg. Each channel brings its share of those of Rec. 709.
std::array<Layer, 3> wide_vertex_color_layers() {
  std::array<Layer, 3> layers = vertex_color_layers();
  for (uint8_t channel = 0; channel < 3; ++channel) {
    Rgb primary;
    primary[channel] = 1;
    layers[channel].binding.channel = channel;
    layers[channel].math = {.scale = to_rec709(primary, ColorSpace::kAcescg),
                            .blend = channel == 0 ? TextureBlend::kMultiply : TextureBlend::kAdd,
                            .is_gray = 1};
  }
  return layers;
}

// A colour keeps room for all of ACEScg, since shading clamps it in the shot's own space.
Rgb bounded(Rgb value, const ParameterRules& rules, bool is_color, bool is_wide) {
  float least = rules.least;
  float most = rules.most;
  if (rules.is_light && is_wide) least = -most;
  if (is_color && !rules.is_light) std::tie(least, most) = std::pair(least - 1, most + 1);
  for (int i = 0; i < 3; ++i) value[i] = clamp(value[i], least, most);
  return value;
}

}  // namespace

void Materials::add(const Record& record) {
  const Json fields = record.fields();
  const Json inputs = fields["inputs"];
  Material material{fields["name"].text()};
  std::optional<Layer> cut_out;
  if (const Json layer = inputs["alpha"]["layers"].at(0))
    cut_out = textures_.read(layer, TextureUse::kCoverage);
  for_each_parameter([&]<typename Row>(const Row& parameter) {
    const Json input = inputs[parameter.name];
    if (!input) return;
    const ParameterRules& rules = parameter.rules;
    const Rgb factor =
        bind(input, rules.target, Row::kIsColor ? TextureUse::kColor : TextureUse::kNumber,
             material, Row::kIsColor && !rules.is_light ? cut_out : std::nullopt);
    const Rgb value = bounded(factor, rules, Row::kIsColor, input["is_wide"].boolean_or(false));
    auto& member = parameter.in(material.parameters, material.extras);
    if constexpr (Row::kIsColor) {
      member = value;
    } else if constexpr (Row::kIsFlag) {
      member = value.r > 0 ? 1 : 0;
    } else {
      member = value.r;
    }
  });
  if (!is_black(material.parameters.emission) && fields["emits_both_sides"].boolean_or(false))
    material.parameters.emits_both_sides = 1;
  bind(inputs["normal"], kNormal, TextureUse::kCoverage, material);
  bind(inputs["base_normal"], kBaseNormal, TextureUse::kCoverage, material);
  bind_cut_out(inputs["alpha"], material);
  if (fields["has_vertex_colors"].boolean_or(false)) bind_vertex_colors(fields, material);

  if (std::ranges::all_of(material.maths, [](const TextureMath& m) { return m == TextureMath{}; }))
    material.maths.clear();
  materials_[fields["key"].text()] = {std::make_shared<const Material>(std::move(material)),
                                      read_displacement(inputs["displacement"])};
}

// They are the base colour, unless the record names a colour, or up to three numbers.
void Materials::bind_vertex_colors(const Json& fields, Material& material) {
  std::vector<std::string> names;
  for (const Json& name : fields["varying"].elements()) names.push_back(name.text());
  if (names.empty()) names = {"base_color"};
  if (names.size() > 3) fields["varying"].fail("has more than three names");
  for_each_parameter([&]<typename Row>(const Row& parameter) {
    const size_t place = std::ranges::find(names, parameter.name) - names.begin();
    if (place == names.size()) return;
    const bool is_wide = fields["inputs"][parameter.name]["is_wide"].boolean_or(false);
    std::array layers = is_wide ? wide_vertex_color_layers() : vertex_color_layers();
    if (!Row::kIsColor) layers[place].binding.channel = static_cast<uint8_t>(place);
    for (size_t channel = 0; channel < layers.size(); ++channel) {
      if (Row::kIsColor || channel == place)
        bind(layers[channel], parameter.rules.target, material);
    }
  });
}

const CagePart& Materials::find(const Json& key) const {
  const auto found = materials_.find(key.text());
  if (found == materials_.end()) key.fail("names no material");
  return found->second;
}

Rgb Materials::bind(const Json& input, TextureTarget target, TextureUse use, Material& material,
                    const std::optional<Layer>& cut_out) {
  if (!input) return Rgb::gray(1);
  for (const Json& json : input["layers"].elements()) {
    Layer layer = textures_.read(json, use);
    if (cut_out && have_one_mapping(layer.binding, cut_out->binding)) {
      layer.pattern = padded(*layer.pattern, *cut_out->pattern);
      layer.binding.texture = layer.pattern->source.key;
    }
    if (target == kNormal || target == kBaseNormal)
      keep_to_mesh_tangents(layer.binding, NormalFrame::kOfUvWithVUp);
    bind(layer, target, material);
  }
  return rgb_of(input["factor"]);
}

void Materials::bind(const Layer& layer, TextureTarget target, Material& material) {
  add_images(*layer.pattern, target == kAlpha ? &SceneSink::add_mask : &SceneSink::add_texture,
             sink_);
  material.bindings.emplace_back(layer.binding).target = layer.is_mix_weight ? kMixWeight : target;
  material.maths.push_back(layer.math);
}

void Materials::bind_cut_out(const Json& input, Material& material) {
  const size_t others = material.bindings.size();
  const float presence = saturate(bind(input, kAlpha, TextureUse::kCoverage, material)).r;
  if (presence == 1) return;
  if (material.bindings.size() == others) {
    material.bindings.push_back({.target = kAlpha});
    material.maths.emplace_back();
  }
  material.bindings.back().strength = presence;
}

std::optional<Displacement> Materials::read_displacement(const Json& input) {
  if (!input) return std::nullopt;
  const Json json = input["layers"].at(0);
  if (!json) {
    return Displacement{.image = udim_gap(1, "a constant height", {}),
                        .offset = rgb_of(input["factor"]).r};
  }
  const Layer layer = textures_.read(json, TextureUse::kNumber);
  Displacement displacement{.image = layer.pattern->source, .binding = layer.binding};
  for (const auto& [number, tile] : layer.pattern->tiles) displacement.tiles[number] = tile->source;
  return displacement;
}

}  // namespace ferry::usd
