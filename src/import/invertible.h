#pragma once

#include "base/math/transform.h"

namespace ferry {

// Files flatten or hide an object with a scale of zero, which has no inverse. This gives a flat
// object a trace of thickness, and returns nothing for one that has no area left.
inline std::optional<Transform> invertible(Transform transform) {
  constexpr double kThickness = 1e-5;
  Matrix3d& m = transform.linear;
  const std::array columns{&m.x, &m.y, &m.z};
  const std::array faces{cross(m.y, m.z), cross(m.z, m.x), cross(m.x, m.y)};
  const Vec3d areas{length(faces[0]), length(faces[1]), length(faces[2])};
  const int thinnest = max_axis(areas);
  const double area = areas[thinnest];
  if (area == 0) return std::nullopt;
  const double side = std::sqrt(area);
  if (std::abs(m.determinant()) < square(kThickness) * area * side) {
    *columns[thinnest] += faces[thinnest] * (kThickness / side);
  }
  return transform;
}

}  // namespace ferry
