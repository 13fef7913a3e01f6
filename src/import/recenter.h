#pragma once

#include <span>

#include "base/math/box.h"

namespace ferry {

// Moves points that lie far from zero to about an origin in their midst, and returns it. That
// rounds none of them, and leaves floats fine enough for the points that are made between them.
Vec3d recenter(std::span<Vec3f> points);

}  // namespace ferry
