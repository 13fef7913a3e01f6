#pragma once

#include "base/elementary.h"
#include "base/vector.h"

// Maps from the unit square to other domains, each with a known density.
namespace ferry {

// Uniform on the unit disk, by Shirley and Chiu's concentric map.
inline Vec2f sample_disk(Vec2f u) {
  const float a = 2 * u.x - 1;
  const float b = 2 * u.y - 1;
  if (a == 0 && b == 0) return {};
  const bool wide = std::abs(a) > std::abs(b);
  const float radius = wide ? a : b;
  const auto angle = elementary::sin_cos_turns(wide ? b / a / 8 : 0.25f - a / b / 8);
  return {radius * angle.cos, radius * angle.sin};
}

// About +z, with density cos(theta) / pi.
inline Vec3f sample_cosine_hemisphere(Vec2f u) {
  const Vec2f p = sample_disk(u);
  return {p.x, p.y, safe_sqrt(1 - p.x * p.x - p.y * p.y)};
}

// Uniform over the directions within an angle of +z. Two is the whole sphere. The angle comes as
// 1 - cos because a narrow cone's cosine would round to one.
inline Vec3f sample_cone(Vec2f u, float one_minus_cos) {
  const float height = u.x * one_minus_cos;
  const float radius = safe_sqrt(height * (2 - height));
  const auto angle = elementary::sin_cos_turns(u.y);
  return {radius * angle.cos, radius * angle.sin, 1 - height};
}

// Uniform barycentric coordinates of the second and third corners (Heitz 2019).
inline Vec2f sample_triangle(Vec2f u) {
  if (u.y > u.x) return {u.x / 2, u.y - u.x / 2};
  return {u.x - u.y / 2, u.y / 2};
}

}  // namespace ferry
