#pragma once

#include <cmath>

#include "geometry/slab.h"

namespace ferry {

// A scene is *wide* if floats about its one origin cannot hold its detail. Its far meshes and
// lights are then kept in floats about *anchors*, which lie on this grid, and its rays are fine
// (ray.h). In any other scene the spacing is zero, and so is every anchor. See
// journal/wide-scenes.md.
struct AnchorGrid {
  static constexpr double kLeastSpacing = 0x1p-60;

  double spacing = 0;  // A power of two, or zero.

  bool is_wide() const { return spacing > 0; }
  // Whether a point of scene space is too near to the origin to need another anchor.
  bool is_near(Vec3d point) const { return !is_wide() || max_component(abs(point)) <= spacing; }

  Vec3d nearest(Vec3d point) const {
    for (int axis = 0; axis < 3; ++axis)
      point[axis] = std::floor(point[axis] / spacing + 0.5) * spacing;
    return point;
  }
  // For a light at this point of scene space.
  Vec3f anchor_of(Vec3d point) const { return is_near(point) ? Vec3f{} : to_float(nearest(point)); }
};

// A box about zero that holds one about the anchor, and the rounding of any point that is near it.
inline Box about_zero(const Box& box, Vec3f anchor) {
  if (anchor == Vec3f{} || box.empty()) return box;
  const Box grown = padded(box);
  return padded(padded({grown.lower + anchor, grown.upper + anchor}));
}

}  // namespace ferry
