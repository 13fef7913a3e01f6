#pragma once

#include "import/curves/curves.h"
#include "import/pbrt/mesh_shape.h"

namespace ferry::pbrt {

// Shape "curve", and the origin of its points. Throws BadInput.
std::pair<Curves, Vec3d> read_curve(Statement& shape, const SourceMesh& arrays);

// For one that is an area light.
MeshRecipe triangles_of(Curves curve, Vec3d origin, const Place& place, const Context& context);

}  // namespace ferry::pbrt
