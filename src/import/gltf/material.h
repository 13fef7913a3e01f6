#pragma once

#include "import/gltf/textures.h"

namespace ferry::gltf {

struct ImportedMaterial {
  std::shared_ptr<const Material> material;
  std::vector<uint64_t> uv_sets;  // The TEXCOORD sets that are its first and its second, if any.
  bool has_vertex_colors = false;
  bool is_opaque = true;  // Whatever the alpha of those colours.
};

// Whether it depends on the size of its mesh, as glass that absorbs does.
bool depends_on_size(const Json& material);

// An absent `json` gives glTF's default material. `size` is the length in the world of a unit of
// its mesh.
ImportedMaterial import_material(const Json& json, bool has_vertex_colors, double size,
                                 Textures& textures, Warnings& warnings);

}  // namespace ferry::gltf
