#pragma once

#include "import/gltf/textures.h"

namespace ferry::gltf {

struct ImportedMaterial {
  std::shared_ptr<const Material> material;
  std::optional<uint64_t> uv_set;  // The one TEXCOORD set that its bindings read, if they read any.
  bool uses_palette = false;       // Its mesh's UVs are to be made from vertex colours.
};

// An absent `json` gives glTF's default material.
ImportedMaterial import_material(const Json& json, bool has_vertex_colors, Textures& textures,
                                 Warnings& warnings);

}  // namespace ferry::gltf
