#pragma once

#include "geometry/anchor_grid.h"
#include "shading/shot/shot.h"

namespace ferry {

// A bake does not know the shots to come, so a scene that is not wide may be given a light
// where its floats are too coarse. The frame is then wide, with this grid. It is almost always
// none.
AnchorGrid grid_for_lights(const Shot& shot, Vec3d scene_origin);

}  // namespace ferry
