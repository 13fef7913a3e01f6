#pragma once

#include "import/importer.h"

namespace ferry {

// The Importer of glTF 2.0, as .gltf or .glb. Only the JSON is held whole; buffers are read by
// range. docs/importing.md says what is read, approximated and refused.
ImportedShot import_gltf(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                         const ImportOptions& options = {});

}  // namespace ferry
