#pragma once

#include "import/source_mesh.h"

namespace ferry::pbrt {

// About what `subdivide` needs in memory for each triangle that it makes.
inline constexpr uint64_t kSubdivisionBytesPerTriangle = 128;

// Loop's (1987) scheme. Each level makes four triangles of one; the vertices are then moved onto
// the limit surface, and given smooth normals.
SourceMesh subdivide(const SourceMesh& cage, uint32_t levels, const std::filesystem::path& scratch);

}  // namespace ferry::pbrt
