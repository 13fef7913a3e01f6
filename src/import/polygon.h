#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/math/vector.h"

namespace ferry {

// Cuts a roughly flat polygon, convex or not, into triangles that wind as it does, by clipping
// ears. There are always two fewer triangles than corners. Throws BadInput if a concave one has
// so many corners that this would take minutes.
std::vector<std::array<uint32_t, 3>> triangulate_polygon(std::span<const Vec3f> outline);

}  // namespace ferry
