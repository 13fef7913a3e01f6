#pragma once

#include "import/tessellation/height_store.h"
#include "import/tessellation/patch.h"

namespace ferry {

// The displacement a `step` from a point, along one of its patch's two parameters.
double height_near(const PatchPoint& point, size_t parameter, float step,
                   const Displacement& displacement, Vec2<double> tile, HeightReader& heights);

// For a displacement that has no image to say how fine it is.
double edge_length_without_image(const Cage& cage);

}  // namespace ferry
