#pragma once

#include "import/gltf/node_tree.h"
#include "import/importer.h"

namespace ferry::gltf {

struct LightScale {
  double still = 1;
  // Blender converts the keys of an intensity otherwise than the intensity itself: a sun's not at
  // all, and a lamp's without spreading its watts over the sphere.
  double keys_of_lamps = 1;
};

// Candelas, lux and nits all go into the image as they are, as in glTF's viewers. But Blender
// multiplies its lights, and not its emission, by 683 as it exports, and that is undone.
LightScale light_scale(const Document& document, Warnings& warnings);

// The scene's first camera, and its punctual lights times that scale.
ImportedShot import_shot(const Document& document, const NodeTree& nodes, LightScale scale,
                         Warnings& warnings);

}  // namespace ferry::gltf
