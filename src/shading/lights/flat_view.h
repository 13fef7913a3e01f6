#pragma once

#include "shading/lights/shapes.h"

namespace ferry {

// A flat emitter as one receiver sees it.
template <Real T>
struct FlatView {
  using Double = DoubleOf<T>;

  Double height;  // Of the receiver, above the side that emits.
  Double margin;
  Double area;

  // Not if the receiver lies in the emitter's plane, or the emitter has no area.
  auto is_clear() const { return abs(height) > 2 * margin; }
  auto is_lit(auto two_sided) const { return is_clear() && (two_sided || height > 0); }

  // Of a point that was chosen uniformly by area. The cosine there is height / distance.
  T area_pdf(Double distance) const {
    return to_float(distance * distance * distance / (abs(height) * area));
  }

  T shadow_distance(Double distance) const {
    return to_float(distance * (1 - margin / abs(height)));
  }

  ShapeSampleOf<T> area_sample(Vec3<Double> to_point) const {
    const Double distance = length(to_point);
    return {to_float(to_point / distance), shadow_distance(distance), area_pdf(distance)};
  }
};

inline EmitterBounds flat_bounds(const Box& box, Vec3f normal, double area, bool two_sided) {
  return {box, normal, two_sided ? -1.0f : 1.0f, 0, area};
}

}  // namespace ferry
