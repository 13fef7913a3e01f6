#pragma once

#include "import/pbrt/mesh_shape.h"

namespace ferry::pbrt {

// A `ribbon` stays one. A `cylinder` becomes a tube, and so does a `flat` curve, which in pbrt
// turns to face each ray.
MeshRecipe read_curve_shape(Statement& shape, const ShapeArrays& arrays, const Context& context);

}  // namespace ferry::pbrt
