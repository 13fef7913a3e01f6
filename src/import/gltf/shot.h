#pragma once

#include "import/gltf/node_tree.h"
#include "import/importer.h"

namespace ferry::gltf {

// The scene's first camera, and its punctual lights.
ImportedShot import_shot(const Document& document, const NodeTree& nodes, Warnings& warnings);

}  // namespace ferry::gltf
