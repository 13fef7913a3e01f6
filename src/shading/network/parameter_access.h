#pragma once

#include "base/math/lanes.h"
#include "shading/material/surface_parameters.h"

// The material's parameters by their rows in parameter_table.h, for a caller that learns the row
// as it runs. A number or a flag is the red of a colour.
namespace ferry {

Rgb load_parameter(size_t row, const SurfaceParameters& parameters, const SurfaceExtras& extras);

// These keep the value within the parameter's range. A colour has room for all of ACEScg, since
// shading clamps it in the shot's own space.
void store_parameter(size_t row, Rgb value, SurfaceParameters& parameters, SurfaceExtras& extras);
void store_parameter(size_t row, const WideRgb& values, Mask lanes,
                     PerLane<SurfaceParameters>& parameters, PerLane<SurfaceExtras>& extras);

}  // namespace ferry
