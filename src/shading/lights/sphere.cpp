#include "shading/lights/facing_lobe.h"
#include "shading/lights/shapes.h"

namespace ferry {
namespace {

// Where a ray comes closest to a point, and the square of how close.
struct Approach {
  Approach(Vec3d to_center, Vec3f ray_direction) {
    const Vec3d direction = to_double(ray_direction);
    inverse_speed_squared = 1 / length_squared(direction);
    distance = dot(to_center, direction) * inverse_speed_squared;
    miss_squared = length_squared(to_center - direction * distance);
  }

  double half_chord(double radius) const {
    return std::sqrt(max(0.0, radius * radius - miss_squared) * inverse_speed_squared);
  }

  double inverse_speed_squared;  // A float direction is not quite of unit length.
  double distance;
  double miss_squared;
};

struct SphereView {
  SphereView(const EmitterSphere& sphere, Vec3f eye)
      : to_center(sphere.center - to_double(eye)),
        distance(length(to_center)),
        radius(sphere.radius),
        margin(shadow_margin(abs(sphere.center) + Vec3d{radius, 0, 0}, to_center,
                             double{sphere.anchor_margin})) {}

  bool is_outside() const { return distance > radius + 2 * margin; }
  bool is_inside() const { return distance < radius - 2 * margin; }

  float cone_versine() const {
    const double sin_squared = square(radius / distance);
    return static_cast<float>(sin_squared / (1 + std::sqrt(1 - sin_squared)));
  }

  float shadow_distance(Vec3f direction) const {
    const Approach approach(to_center, direction);
    if (is_outside()) return to_float(approach.distance - approach.half_chord(radius + margin));
    return to_float(approach.distance + approach.half_chord(radius - margin));
  }

  Vec3d to_center;
  double distance;
  double radius;
  double margin;
};

}  // namespace

std::optional<ShapeSample> EmitterSphere::sample(const Receiver& receiver, Vec2f u,
                                                 bool two_sided) const {
  const SphereView view(*this, receiver.position);
  if (view.is_outside()) {
    const float versine = view.cone_versine();
    const Vec3f direction =
        Basis::around(to_float(view.to_center / view.distance)).to_world(sample_cone(u, versine));
    return ShapeSample{direction, view.shadow_distance(direction), 1 / (2 * kPi * versine)};
  }
  if (!two_sided || !view.is_inside()) return std::nullopt;
  const Vec3f direction = sample_facing_lobe(receiver, u);
  return ShapeSample{direction, view.shadow_distance(direction),
                     facing_lobe_pdf(receiver, direction)};
}

float EmitterSphere::pdf(const Receiver& receiver, Vec3f direction, float /*distance*/) const {
  const SphereView view(*this, receiver.position);
  if (view.is_outside()) return 1 / (2 * kPi * view.cone_versine());
  return view.is_inside() ? facing_lobe_pdf(receiver, direction) : 0;
}

double EmitterSphere::solid_angle(Vec3f eye) const {
  const SphereView view(*this, eye);
  return view.is_outside() ? 2 * std::numbers::pi * view.cone_versine() : 0;
}

EmitterBounds EmitterSphere::bounds(bool /*two_sided*/) const {
  return {.box = box(), .intensity = std::numbers::pi * radius * radius};
}

float EmitterSphere::shadow_distance(const Ray& ray, float distance) const {
  const SphereView view(*this, ray.origin);
  return view.is_outside() || view.is_inside() ? view.shadow_distance(ray.direction) : distance;
}

Box EmitterSphere::box() const {
  const Vec3d reach{radius, radius, radius};
  return padded({to_float(center - reach), to_float(center + reach)});
}

std::optional<float> EmitterSphere::intersect(const Ray& ray) const {
  const Approach approach(center - to_double(ray.origin), ray.direction);
  if (!(approach.miss_squared < radius * radius)) return std::nullopt;
  const double half_chord = approach.half_chord(radius);
  for (const double t : {approach.distance - half_chord, approach.distance + half_chord}) {
    if (static_cast<float>(t) > 0) return static_cast<float>(t);
  }
  return std::nullopt;
}

SurfacePoint EmitterSphere::surface(const Ray& ray) const {
  const Vec3d to_center = center - to_double(ray.origin);
  const Approach approach(to_center, ray.direction);
  const bool is_entry = length_squared(to_center) > radius * radius;
  const double t = approach.distance + approach.half_chord(radius) * (is_entry ? -1 : 1);
  const Vec3d outward = normalize_or(to_double(ray.direction) * t - to_center, Vec3d{0, 0, 1});
  const Vec3d position = center + outward * radius;
  const Vec3f normal = to_float(outward);
  // Rounding also moves an origin sideways, which from the inside is toward the curving wall.
  const double sag = min(radius / 2, length_squared(position) * 0x1p-47 / radius);
  return {position, normal, clearance_at(position, normal, radius) + static_cast<float>(sag)};
}

}  // namespace ferry
