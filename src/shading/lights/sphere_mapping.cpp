#include "shading/lights/sphere_mapping.h"

namespace ferry {
namespace {

// Clarberg's map (2008): concentric diamonds of the square are circles of latitude about z.
WideVec3 equal_area_direction(WideVec2 point) {
  const Floats u = 2 * point.x - 1;
  const Floats v = 2 * point.y - 1;
  const Floats above_equator = 1 - abs(u) - abs(v);
  const Floats ring = 1 - abs(above_equator);
  const Floats eighths = select(ring > 0, (abs(v) - abs(u)) / ring + 1, 1);
  const auto azimuth = elementary::sin_cos_turns(eighths / 8);
  const Floats sine = ring * sqrt(2 - ring * ring);
  return {copysign(azimuth.cos * sine, u), copysign(azimuth.sin * sine, v),
          copysign(1 - ring * ring, above_equator)};
}

WideVec2 equal_area_point(const WideVec3& d) {
  // This is sqrt(1 - |z|), in a form that is accurate at the poles.
  const Floats ring = sqrt((d.x * d.x + d.y * d.y) / (1 + abs(d.z)));
  const Floats along = ring * elementary::atan2(abs(d.y), abs(d.x)) * (2 * kInversePi);
  const WideVec2 folded =
      select(d.z < 0, WideVec2{1 - along, 1 - (ring - along)}, WideVec2{ring - along, along});
  return {(copysign(folded.x, d.x) + 1) / 2, (copysign(folded.y, d.y) + 1) / 2};
}

Floats distance_from_y_axis(const WideVec3& d) { return sqrt(d.x * d.x + d.z * d.z); }

}  // namespace

[[gnu::flatten]] WideVec3 SphereMapping::direction(WideVec2 point) const {
  if (equal_area_) return equal_area_direction(point);
  const auto longitude = elementary::sin_cos_turns(point.x);
  const auto polar = elementary::sin_cos_turns(point.y / 2);
  return {-longitude.sin * polar.sin, polar.cos, longitude.cos * polar.sin};
}

[[gnu::flatten]] WideVec2 SphereMapping::point(const WideVec3& direction) const {
  if (equal_area_) return equal_area_point(direction);
  return {0.5f + elementary::atan2(direction.x, -direction.z) * (kInversePi / 2),
          elementary::atan2(distance_from_y_axis(direction), direction.y) * kInversePi};
}

Floats SphereMapping::stretch(const WideVec3& direction) const {
  if (equal_area_) return 4 * kPi;
  return 2 * kPi * kPi * max(0x1p-24f, distance_from_y_axis(direction));
}

}  // namespace ferry
