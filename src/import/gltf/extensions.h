#pragma once

#include "import/gltf/document.h"
#include "import/importer.h"

namespace ferry::gltf {

// Throws BadInput if the file requires an extension without which Ferry could get its geometry
// wrong, and warns of every other one that Ferry ignores.
void check_extensions(const Document& document, Warnings& warnings);

// Reports the extensions of a material or a textureInfo in use that the file requires, and that
// Ferry does not read. Those that it does not require have the core's values as their fallback.
void report_required_extensions(const Document& document, const Json& owner, Unsupported kind,
                                Warnings& warnings);

}  // namespace ferry::gltf
