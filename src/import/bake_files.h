#pragma once

#include <span>

#include "bake/baker.h"
#include "import/importer.h"

namespace ferry {

// Whether its name ends as a format's that Ferry reads: .pbrt, .pbrt.gz, .gltf or .glb.
bool is_source_file(const std::filesystem::path& path);

// Bakes source files into a scene folder, and returns the scene's id. The folder appears whole or
// not at all. It measures `already_held` itself, and uses as many threads as the rest affords.
//
// One file gives the shot "default". Several must differ only in camera and lights, and each gives
// a shot that is named after it. The scene is named after the first.
BlobId bake_files(std::span<const std::filesystem::path> files, const std::filesystem::path& folder,
                  BakeOptions options, Warnings& warnings);

}  // namespace ferry
