#pragma once

#include "import/gltf/document.h"
#include "import/importer.h"

namespace ferry::gltf {

// Throws BadInput if the file requires an extension without which Ferry could get its geometry
// wrong, and warns of every other one that Ferry ignores.
void check_extensions(const Document& document, Warnings& warnings);

}  // namespace ferry::gltf
