#pragma once

#include "import/source_mesh.h"

namespace ferry {

// Reads a PLY file, text or binary, gzipped or not, and cuts its polygons into triangles. Nothing
// is allocated on the header's word. Throws BadInput with the file, the element and the byte.
SourceMesh read_ply(const std::filesystem::path& path, const std::filesystem::path& scratch);

// As the header gives it.
uint32_t count_ply_faces(const std::filesystem::path& path);

}  // namespace ferry
