#pragma once

#include "base/system/stamp.h"
#include "import/source_mesh.h"

namespace ferry {

// Reads a PLY file, text or binary, gzipped or not, and cuts its polygons into triangles. The
// header's counts are never trusted for an allocation. Throws BadInput with the file, the element
// and the byte.
SourceMesh read_ply(const std::filesystem::path& path, const std::filesystem::path& scratch,
                    Stamp stamp = {});

// Returns the count that the header states.
uint32_t count_ply_faces(const std::filesystem::path& path);

}  // namespace ferry
