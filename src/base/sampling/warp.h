#pragma once

#include "base/math/elementary.h"
#include "base/math/vector.h"

// Maps from the unit square to other domains, each with a known density.
namespace ferry {

// Uniform on the unit disk, by Shirley and Chiu's concentric map.
template <Real T = float>
Vec2<T> sample_disk(Vec2<T> u) {
  const T a = 2 * u.x - 1;
  const T b = 2 * u.y - 1;
  const auto wide = abs(a) > abs(b);
  const T radius = select(wide, a, b);
  const T turns = select(radius == 0, T(0), select(wide, b, a) / radius / 8);
  const auto angle = elementary::sin_cos_turns(select(wide, turns, 0.25f - turns));
  return {radius * angle.cos, radius * angle.sin};
}

// About +z, with density cos(theta) / pi.
template <Real T = float>
Vec3<T> sample_cosine_hemisphere(Vec2<T> u) {
  const Vec2<T> p = sample_disk(u);
  return {p.x, p.y, safe_sqrt(1 - p.x * p.x - p.y * p.y)};
}

// Uniform over the directions within an angle of +z. Two is the whole sphere. The angle comes as
// 1 - cos because a narrow cone's cosine would round to one.
template <Real T = float>
Vec3<T> sample_cone(Vec2<T> u, std::type_identity_t<T> one_minus_cos) {
  const T height = u.x * one_minus_cos;
  const T radius = safe_sqrt(height * (2 - height));
  const auto angle = elementary::sin_cos_turns(u.y);
  return {radius * angle.cos, radius * angle.sin, 1 - height};
}

// Uniform barycentric coordinates of the second and third corners (Heitz 2019).
template <Real T = float>
Vec2<T> sample_triangle(Vec2<T> u) {
  return select(u.y > u.x, Vec2<T>{u.x / 2, u.y - u.x / 2}, Vec2<T>{u.x - u.y / 2, u.y / 2});
}

}  // namespace ferry
