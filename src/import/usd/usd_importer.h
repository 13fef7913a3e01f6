#pragma once

#include "import/importer.h"

namespace ferry {

// The Importer of USD stages. Pixar's library composes the stage in a child process, which runs the
// Python in translator/ and streams what the stage shows (records.h). The translator is built into
// the program, and needs only the wheels of the group `usd`: without them this throws a Failure
// that says how to install them.
ImportedShot import_usd(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                        const ImportOptions& options = {});

}  // namespace ferry
