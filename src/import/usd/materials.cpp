#include "import/usd/materials.h"

#include "import/primvar_tables.h"
#include "import/usd/programs.h"
#include "shading/material/parameter_table.h"
#include "shading/network/parameter_access.h"

namespace ferry::usd {
namespace {

using enum TextureTarget;

uint32_t channels_of(const Json& count) {
  if (count.integer() == 0 || count.integer() > kMostPrimvarChannels) count.fail("is out of range");
  return count.integer();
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
    Rgb factor = bind(input, rules.target, Row::kIsColor ? TextureUse::kColor : TextureUse::kNumber,
                      material, Row::kIsColor && !rules.is_light ? cut_out : std::nullopt);
    if (rules.is_light && !input["is_wide"].boolean_or(false))
      factor = {max(factor.r, 0.0f), max(factor.g, 0.0f), max(factor.b, 0.0f)};
    store_parameter(parameter.row, factor, material.parameters, material.extras);
  });
  if (!is_black(material.parameters.emission) && fields["emits_both_sides"].boolean_or(false))
    material.parameters.emits_both_sides = 1;
  bind(inputs["normal"], kNormal, TextureUse::kCoverage, material);
  bind(inputs["base_normal"], kBaseNormal, TextureUse::kCoverage, material);
  bind_cut_out(inputs["alpha"], material);
  if (fields["network"]) bind_network(fields["network"], material);

  if (std::ranges::all_of(material.maths, [](const TextureMath& m) { return m == TextureMath{}; }))
    material.maths.clear();
  parts_->all[fields["key"].text()] = {std::make_shared<const Material>(std::move(material)),
                                       read_displacement(inputs["displacement"])};
}

void Materials::add_instance_table(const Record& record, const PrimvarTables& tables) {
  const Json fields = record.fields();
  instance_tables_[fields["key"].text()] =
      tables.add_instances(record.array<float>(fields["values"]), channels_of(fields["channels"]));
}

void Materials::bind_network(const Json& network, Material& material) {
  material.network.program = read_program(network["steps"]);
  if (network["images"].size() != material.network.facts().images)
    network["images"].fail("are not those that the steps read");
  for (const Json& image : network["images"].elements()) {
    if (const Json channels = image["channels"]) {
      material.bindings.push_back(primvar_table_binding(channels_of(channels)));
      if (const Json key = image["key"]) {
        if (!instance_tables_.contains(key.text())) key.fail("names no table");
        material.bindings.back().texture = instance_tables_.at(key.text());
      }
      material.maths.emplace_back();
    } else {
      bind(textures_.read(image, TextureUse::kNumber), kNetwork, material);
    }
  }
}

const CagePart& PartsByKey::find(const Json& key) const {
  const auto found = all.find(key.text());
  if (found == all.end()) key.fail("names no material");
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
  material.bindings.emplace_back(layer.binding).target = target;
  material.maths.push_back(layer.math);
}

void Materials::bind_cut_out(const Json& input, Material& material) {
  const size_t others = material.bindings.size();
  const float presence = saturate(bind(input, kAlpha, TextureUse::kCoverage, material)).r;
  if (input["steps"]) material.network.cut_out = read_program(input["steps"]);
  if (presence == 1 && !input["steps"]) return;
  if (material.bindings.size() == others) {
    material.bindings.push_back({.target = kAlpha});
    material.maths.emplace_back();
  }
  material.bindings.back().strength = presence;
}

std::optional<Displacement> Materials::read_displacement(const Json& input) {
  if (!input) return std::nullopt;
  const Json json = input["layers"].at(0);
  const std::shared_ptr<const Program> program =
      input["steps"] ? read_program(input["steps"]) : nullptr;
  if (!json) {
    return Displacement{.image = udim_gap(1, "a constant height", {}),
                        .offset = rgb_of(input["factor"]).r,
                        .program = program};
  }
  const Layer layer = textures_.read(json, TextureUse::kNumber);
  Displacement displacement{
      .image = layer.pattern->source, .binding = layer.binding, .program = program};
  for (const auto& [number, tile] : layer.pattern->tiles) displacement.tiles[number] = tile->source;
  return displacement;
}

}  // namespace ferry::usd
