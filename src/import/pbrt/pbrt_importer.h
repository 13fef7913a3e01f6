#pragma once

#include "import/importer.h"

namespace ferry {

// The Importer of pbrt-v4 scenes. docs/importing.md says what it reads, approximates and refuses.
ImportedShot import_pbrt(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                         const ImportOptions& options = {});

}  // namespace ferry
