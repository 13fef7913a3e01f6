#include "shading/lights/sphere_mapping.h"

namespace ferry {
namespace {

// Clarberg's map (2008): concentric diamonds of the square are circles of latitude about z.
Vec3f equal_area_direction(Vec2f point) {
  const float u = 2 * point.x - 1;
  const float v = 2 * point.y - 1;
  const float above_equator = 1 - std::abs(u) - std::abs(v);
  const float ring = 1 - std::abs(above_equator);
  const float eighths = ring > 0 ? (std::abs(v) - std::abs(u)) / ring + 1 : 1;
  const auto azimuth = elementary::sin_cos_turns(eighths / 8);
  const float sine = ring * std::sqrt(2 - ring * ring);
  return {std::copysign(azimuth.cos * sine, u), std::copysign(azimuth.sin * sine, v),
          std::copysign(1 - ring * ring, above_equator)};
}

Vec2f equal_area_point(Vec3f d) {
  // This is sqrt(1 - |z|), in a form that is accurate at the poles.
  const float ring = std::sqrt((d.x * d.x + d.y * d.y) / (1 + std::abs(d.z)));
  const float along = ring * elementary::atan2(std::abs(d.y), std::abs(d.x)) * (2 * kInversePi);
  const Vec2f folded = d.z < 0 ? Vec2f{1 - along, 1 - (ring - along)} : Vec2f{ring - along, along};
  return {(std::copysign(folded.x, d.x) + 1) / 2, (std::copysign(folded.y, d.y) + 1) / 2};
}

float distance_from_y_axis(Vec3f d) { return std::sqrt(d.x * d.x + d.z * d.z); }

}  // namespace

Vec3f SphereMapping::direction(Vec2f point) const {
  if (equal_area_) return equal_area_direction(point);
  const auto longitude = elementary::sin_cos_turns(point.x);
  const auto polar = elementary::sin_cos_turns(point.y / 2);
  return {-longitude.sin * polar.sin, polar.cos, longitude.cos * polar.sin};
}

Vec2f SphereMapping::point(Vec3f direction) const {
  if (equal_area_) return equal_area_point(direction);
  return {0.5f + elementary::atan2(direction.x, -direction.z) * (kInversePi / 2),
          elementary::atan2(distance_from_y_axis(direction), direction.y) * kInversePi};
}

float SphereMapping::stretch(Vec3f direction) const {
  if (equal_area_) return 4 * kPi;
  return 2 * kPi * kPi * max(0x1p-24f, distance_from_y_axis(direction));
}

}  // namespace ferry
