#include "import/gltf/extensions.h"

#include <algorithm>

namespace ferry::gltf {
namespace {

// Those that Ferry reads, and those that change no picture.
constexpr auto kUnderstood = std::to_array<std::string_view>({
    "EXT_mesh_gpu_instancing",
    "EXT_meshopt_compression",
    "KHR_draco_mesh_compression",
    "KHR_lights_punctual",
    "KHR_materials_anisotropy",
    "KHR_materials_clearcoat",
    "KHR_materials_diffuse_transmission",
    "KHR_materials_emissive_strength",
    "KHR_materials_ior",
    "KHR_materials_pbrSpecularGlossiness",
    "KHR_materials_sheen",
    "KHR_materials_specular",
    "KHR_materials_transmission",
    "KHR_materials_unlit",
    "KHR_materials_volume",
    "KHR_mesh_quantization",
    "KHR_meshopt_compression",
    "KHR_node_visibility",
    "KHR_texture_transform",
    "KHR_xmp",
    "KHR_xmp_json_ld",
});

bool is_understood(std::string_view name) {
  return std::ranges::find(kUnderstood, name) != kUnderstood.end();
}

// By the registry's naming rule, VENDOR_scope_feature.
bool has_scope(std::string_view name, std::string_view scope) {
  return name.substr(name.find('_') + 1).starts_with(scope);
}

std::string required_but_ignored(const std::string& name) {
  return fmt::format("the file requires {:.80}, which is ignored", name);
}

}  // namespace

void check_extensions(const Document& document, Warnings& warnings) {
  for (const Json& json : document["extensionsRequired"].elements()) {
    const std::string& name = json.text();
    if (is_understood(name) || has_scope(name, "materials_") || has_scope(name, "texture_"))
      continue;
    if (!has_scope(name, "lights_"))
      json.fail("the file requires {}, which Ferry can't read; export it without", name);
    warnings.unsupported(Unsupported::kLights, json.place(), required_but_ignored(name));
  }
  for (const Json& name : document["extensionsUsed"].elements()) {
    if (!is_understood(name.text())) warnings.warn(name.place(), name.text() + " is ignored");
  }
}

void report_required_extensions(const Document& document, const Json& owner, Unsupported kind,
                                Warnings& warnings) {
  if (!owner["extensions"]) return;
  for (const Json& json : document["extensionsRequired"].elements()) {
    if (!is_understood(json.text()) && owner.extension(json.text()))
      warnings.unsupported(kind, owner.place(), required_but_ignored(json.text()));
  }
}

}  // namespace ferry::gltf
