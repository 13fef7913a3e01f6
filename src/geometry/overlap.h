#pragma once

#include <tuple>

#include "geometry/triangle.h"

// Tells a triangle that lies in another from one that only shares an edge with it.
namespace ferry {

using ExactCorners = std::array<Vec3d, 3>;

inline ExactCorners exactly(const Corners& p) {
  return {to_double(p[0]), to_double(p[1]), to_double(p[2])};
}

inline Vec3d reach_of(const ExactCorners& p) { return max(max(abs(p[0]), abs(p[1])), abs(p[2])); }

inline Vec3d doubled_area(const ExactCorners& p) { return cross(p[1] - p[0], p[2] - p[0]); }

// Moves a point of a triangle so far from its edges that no rounding puts it in a neighbour.
inline Vec3d well_inside(const ExactCorners& p, Vec3d point) {
  const Vec3d area = doubled_area(p);
  const Vec3d reach = reach_of(p);
  const double rounding = (reach.x + reach.y + reach.z) * 0x1p-22;
  Vec3d weights;
  for (int i = 0; i < 3; ++i) {
    const Vec3d from = p[(i + 1) % 3];
    const Vec3d edge = p[(i + 2) % 3] - from;
    weights[i] = max(dot(cross(edge, point - from), area) / length_squared(area),
                     min(1.0 / 3, rounding * length(edge) / length(area)));
  }
  return interpolate(p, weights / (weights.x + weights.y + weights.z));
}

// Whether the line through a point meets a triangle. If it runs through an edge or a corner, it
// meets just one of the triangles that share it.
inline bool covers(const ExactCorners& p, Vec3d point, Vec3d direction) {
  const auto is_left = [&](Vec3d a, Vec3d b) {
    const double side = dot(direction, cross(a - point, b - point));
    return side != 0 ? side > 0 : std::tie(a.x, a.y, a.z) < std::tie(b.x, b.y, b.z);
  };
  const bool first = is_left(p[0], p[1]);
  return is_finite(point) && is_left(p[1], p[2]) == first && is_left(p[2], p[0]) == first;
}

}  // namespace ferry
