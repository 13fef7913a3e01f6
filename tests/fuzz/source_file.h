#pragma once

#include <string_view>

#include "base/bytes.h"
#include "import/importer.h"

namespace ferry::fuzz {

// Writes it into a folder that lasts as long as the program, in place of any of that name. The
// folder also has mesh.ply, image.jpg and the set <UDIM>.jpg, for scenes to refer to.
std::filesystem::path write_source(std::string_view name, ByteView content);

// Whatever an importer accepts must give blobs that are accepted in their turn, and can be traced.
void bake_and_trace(Importer import, const std::filesystem::path& path);

}  // namespace ferry::fuzz
