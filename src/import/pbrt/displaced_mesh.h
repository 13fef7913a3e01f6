#pragma once

#include "import/pbrt/statement.h"
#include "import/tessellation/cage.h"
#include "import/texture.h"

namespace ferry::pbrt {

// Heights are in the shape's own space, and its `edgelength` is in the world's.
Displacement read_displacement(Statement& shape, const Texture& height, const Transform& to_world);

// As in pbrt, a mesh that has no normals is displaced along smooth ones. Throws BadInput if it has
// no uvs, or does not fit in memory.
void displace(const SourceMesh& mesh, const Displacement& displacement, Workspace workspace,
              const std::function<void(Mesh, Vec3d origin)>& output);

}  // namespace ferry::pbrt
