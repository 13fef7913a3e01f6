#pragma once

#include "base/elementary.h"
#include "base/vector.h"
#include "shading/shot.h"

namespace ferry {

// How an environment's image, the unit square with (0, 0) at its top left, covers the sphere.
class SphereMapping {
 public:
  explicit SphereMapping(EnvironmentLight::Mapping kind)
      : equal_area_(kind == EnvironmentLight::Mapping::kEqualArea) {}

  // Directions have unit length.
  Vec3f direction(Vec2f point) const;
  Vec2f point(Vec3f direction) const;
  // The solid angle that a unit of the image's area covers there. It is above zero.
  float stretch(Vec3f direction) const;

  // The index of the texel that lies at (x, y), which may be one step over an edge of the image.
  size_t texel_index(int x, int y, int width, int height) const {
    const bool over_side = x < 0 || x >= width;
    const bool over_end = y < 0 || y >= height;
    x = equal_area_ || !over_side ? clamp(x, 0, width - 1) : x < 0 ? width - 1 : 0;
    y = clamp(y, 0, height - 1);
    // Each edge of the octahedral square is folded onto itself about its middle.
    if (equal_area_ && over_side) y = height - 1 - y;
    if (equal_area_ && over_end) x = width - 1 - x;
    return static_cast<size_t>(y) * width + x;
  }

 private:
  bool equal_area_;
};

}  // namespace ferry
