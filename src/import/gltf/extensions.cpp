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
bool changes_only_the_look(std::string_view name) {
  const std::string_view scope = name.substr(name.find('_') + 1);
  return scope.starts_with("materials_") || scope.starts_with("texture_") ||
         scope.starts_with("lights_");
}

}  // namespace

void check_extensions(const Document& document, Warnings& warnings) {
  for (const Json& name : document["extensionsRequired"].elements()) {
    if (!is_understood(name.text()) && !changes_only_the_look(name.text())) {
      name.fail("the file requires {}, which Ferry can't read; export it without", name.text());
    }
  }
  for (const Json& name : document["extensionsUsed"].elements()) {
    if (!is_understood(name.text())) warnings.warn(name.place(), name.text() + " is ignored");
  }
}

}  // namespace ferry::gltf
