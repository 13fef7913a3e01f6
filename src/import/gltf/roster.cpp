#include "import/gltf/roster.h"

#include <algorithm>

#include "import/gltf/instance_array.h"

namespace ferry::gltf {
namespace {

constexpr std::string_view kColor = "emissiveFactor";
constexpr std::string_view kStrength =
    "extensions/KHR_materials_emissive_strength/emissiveStrength";

// An accessor's `min` and `max` are as it stores them.
double stored_one(const Json& accessor) {
  if (!accessor["normalized"].boolean_or(false)) return 1;
  switch (accessor["componentType"].integer()) {
    case Accessor::kByte: return INT8_MAX;
    case Accessor::kUnsignedByte: return UINT8_MAX;
    case Accessor::kShort: return INT16_MAX;
    case Accessor::kUnsignedShort: return UINT16_MAX;
    case Accessor::kUnsignedInt: return UINT32_MAX;
    default: return 1;
  }
}

void add_boxes(const Document& document, const Json& node, const Json& positions,
               const Transform& to_world, Roster& roster) {
  const std::array ends = {positions["min"].numbers_or({0, 0, 0}),
                           positions["max"].numbers_or({0, 0, 0})};
  const double scale = 1 / stored_one(positions);
  const auto add = [&](const Transform& pose) {
    for (int corner = 0; corner < 8; ++corner) {
      const Vec3d point{ends[corner & 1][0], ends[corner >> 1 & 1][1], ends[corner >> 2][2]};
      roster.add_reach(pose.point(point * scale));
    }
  };
  if (const Json instancing = node.extension("EXT_mesh_gpu_instancing")) {
    constexpr uint32_t kRun = 4096;
    const InstanceArray array(document, instancing);
    for (uint32_t left = array.count(); left > 0; left -= min(left, kRun)) {
      for (const Transform& local : array.read(array.count() - left, min(left, kRun)))
        add(to_world * local);
    }
  } else {
    add(to_world);
  }
}

bool is_animated(const Json& node, size_t index, const NodeTree& nodes) {
  return node["skin"] || nodes.animation().value(index, "weights") != nullptr ||
         nodes.travels(index) || nodes.blinks(index);
}

double most_emission_of(const Json& material, size_t index, const Animation& animation) {
  const auto peak = [&](std::string_view property, double own) {
    const auto found = animation.peak(fmt::format("/materials/{}/{}", index, property));
    return found ? found->value : own;
  };
  const double color = std::ranges::max(material["emissiveFactor"].numbers_or({0, 0, 0}));
  const Json strength = material.extension("KHR_materials_emissive_strength")["emissiveStrength"];
  return peak(kColor, color) * peak(kStrength, strength.number_or(1));
}

}  // namespace

bool survey_glows(const Document& document, const NodeTree& nodes, Roster& roster) {
  const Json materials = document["materials"];
  const Animation& animation = nodes.animation();
  const auto note_peak = [&](std::string_view owners, size_t index, std::string_view property) {
    if (const auto peak = animation.peak(fmt::format("/{}/{}/{}", owners, index, property)))
      roster.add_glow_frame(peak->frame);
  };
  bool has_lamp = false;
  std::vector<bool> is_noted(document["nodes"].size());
  for (const size_t index : nodes.ever_shown()) {
    const Json node = document["nodes"].at(index);
    const Json mesh = node["mesh"];
    if (!mesh || (!node["skin"] && !nodes.ever_has_size(index))) continue;
    for (const Json& primitive : mesh.element_of(document["meshes"])["primitives"].elements()) {
      if (!primitive["material"]) continue;
      // What never changes is better judged by what is baked of it.
      const size_t material = primitive["material"].index_into(materials);
      if (!is_animated(node, index, nodes) && !animation.changes_material(material)) continue;
      const double most = most_emission_of(materials.at(material), material, animation);
      if (!(most > 0)) continue;
      has_lamp = has_lamp || (most > 1 && !materials.at(material)["emissiveTexture"]);
      for (const std::string_view property : {kColor, kStrength})
        note_peak("materials", material, property);
      for (std::optional above = index; above && !is_noted[*above]; above = nodes.parent(*above)) {
        is_noted[*above] = true;
        note_peak("nodes", *above, Animation::kVisible);
        if (animation.shrinks(*above)) note_peak("nodes", *above, "scale");
      }
    }
  }
  return has_lamp;
}

void add_meshes(const Document& document, const NodeTree& nodes, Roster& roster) {
  Warnings repeated;
  const NodeTree at_rest(document, ImportOptions{}, repeated);
  for (const size_t index : nodes.ever_shown()) {
    const Json node = document["nodes"].at(index);
    if (!node["mesh"] || !is_animated(node, index, nodes)) continue;
    const bool is_parked =
        nodes.travels(index) && !std::ranges::binary_search(at_rest.shown(), index);
    const Json mesh = node["mesh"].element_of(document["meshes"]);
    std::string name = node.name_or("");
    if (name.empty()) name = mesh.name_or("");
    for (const Json& primitive : mesh["primitives"].elements()) {
      const Json reference = primitive["material"];
      const std::string material =
          reference ? reference.element_of(document["materials"]).name_or("") : "";
      roster.names.materials.add(material);
      roster.names.objects.add(name.empty() ? material : name);
      const Json positions = primitive["attributes"]["POSITION"];
      if (positions && !node["skin"] && !is_parked)
        add_boxes(document, node, positions.element_of(document["accessors"]),
                  at_rest.to_world(index), roster);
    }
    if (!node["skin"] || is_parked) continue;
    for (const Json& joint : node["skin"].element_of(document["skins"])["joints"].elements())
      roster.add_reach(at_rest.to_world(joint.index_into(document["nodes"])).translation);
  }
}

}  // namespace ferry::gltf
