#pragma once

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "shading/shot.h"

namespace ferry {

// Loads every image that the shot names by a path, which may be relative to `base`, and makes the
// shot name its blob instead. Returns those blobs, each once.
std::vector<Bytes> load_shot_files(Shot& shot, const std::filesystem::path& base);

}  // namespace ferry
