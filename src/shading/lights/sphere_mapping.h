#pragma once

#include "base/math/elementary.h"
#include "base/math/lanes.h"
#include "shading/shot/shot.h"

namespace ferry {

// How an environment's image, the unit square with (0, 0) at its top left, covers the sphere.
class SphereMapping {
 public:
  explicit SphereMapping(EnvironmentLight::Mapping kind)
      : equal_area_(kind == EnvironmentLight::Mapping::kEqualArea) {}

  // Directions have unit length.
  WideVec3 direction(WideVec2 point) const;
  WideVec2 point(const WideVec3& direction) const;
  // The solid angle that a unit of the image's area covers there. It is above zero.
  Floats stretch(const WideVec3& direction) const;

  // The index of the texel at whole numbers (x, y), which may be one step over an edge of the
  // image.
  Words texel_index(Floats x, Floats y, uint32_t width, uint32_t height) const {
    const Floats last_x = to_float(width - 1);
    const Floats last_y = to_float(height - 1);
    const Mask over_side = x < 0 || x > last_x;
    const Mask over_end = y < 0 || y > last_y;
    x = clamp(x, 0, last_x);
    y = clamp(y, 0, last_y);
    // Each edge of the octahedral square is folded onto itself about its middle.
    if (equal_area_) y = select(over_side, last_y - y, y);
    x = select(equal_area_ ? over_end : over_side, last_x - x, x);
    return whole_part(y) * width + whole_part(x);
  }

 private:
  bool equal_area_;
};

}  // namespace ferry
