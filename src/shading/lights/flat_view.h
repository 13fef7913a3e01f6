#pragma once

#include "shading/lights/shapes.h"

namespace ferry {

// A flat emitter as one receiver sees it.
struct FlatView {
  double height;  // Of the receiver, above the side that emits.
  double margin;
  double area;

  // Not if the receiver lies in the emitter's plane, or the emitter has no area.
  bool is_clear() const { return std::abs(height) > 2 * margin; }
  bool is_lit(bool two_sided) const { return is_clear() && (two_sided || height > 0); }

  // Of a point that was chosen uniformly by area. The cosine there is height / distance.
  float area_pdf(double distance) const {
    return static_cast<float>(distance * distance * distance / (std::abs(height) * area));
  }

  float shadow_distance(double distance) const {
    return static_cast<float>(distance * (1 - margin / std::abs(height)));
  }

  ShapeSample area_sample(Vec3d to_point) const {
    const double distance = length(to_point);
    return {to_float(to_point / distance), shadow_distance(distance), area_pdf(distance)};
  }
};

inline EmitterBounds flat_bounds(const Box& box, Vec3f normal, double area, bool two_sided) {
  return {box, normal, two_sided ? -1.0f : 1.0f, 0, area};
}

}  // namespace ferry
