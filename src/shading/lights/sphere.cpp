#include "shading/lights/facing_lobe.h"
#include "shading/lights/shapes.h"

namespace ferry {
namespace {

// Where a ray comes closest to a point, and the square of how close.
template <Real T>
struct Approach {
  using Double = DoubleOf<T>;

  Approach(Vec3<Double> to_center, Vec3<T> ray_direction) {
    const Vec3<Double> direction = to_double(ray_direction);
    inverse_speed_squared = 1 / length_squared(direction);
    distance = dot(to_center, direction) * inverse_speed_squared;
    miss_squared = length_squared(to_center - direction * distance);
  }

  Double half_chord(Double radius) const {
    return sqrt(max(Double(0), radius * radius - miss_squared) * inverse_speed_squared);
  }

  Double inverse_speed_squared;  // A float direction is not quite of unit length.
  Double distance;
  Double miss_squared;
};

template <typename Member>
Member member_of(const EmitterSphere& sphere, Member EmitterSphere::*member) {
  return sphere.*member;
}
auto member_of(const PerLane<const EmitterSphere*>& spheres, auto member) {
  return gather(spheres, member);
}

template <Real T>
struct SphereView {
  using Double = DoubleOf<T>;

  template <typename Spheres>
  SphereView(const Spheres& spheres, Vec3<T> eye)
      : radius(member_of(spheres, &EmitterSphere::radius)) {
    const Vec3<Double> center = member_of(spheres, &EmitterSphere::center);
    to_center = center - to_double(eye);
    distance = length(to_center);
    margin = shadow_margin(abs(center) + Vec3<Double>{radius, 0, 0}, to_center,
                           to_double(member_of(spheres, &EmitterSphere::anchor_margin)));
  }

  auto is_outside() const { return distance > radius + 2 * margin; }
  auto is_inside() const { return distance < radius - 2 * margin; }

  T cone_versine() const {
    const Double sin_squared = square(radius / distance);
    return to_float(sin_squared / (1 + sqrt(1 - sin_squared)));
  }

  T shadow_distance(Vec3<T> direction) const {
    const Approach<T> approach(to_center, direction);
    const Double half_chord = approach.half_chord(radius + select(is_outside(), margin, -margin));
    return to_float(approach.distance + select(is_outside(), -half_chord, half_chord));
  }

  Double radius;
  Vec3<Double> to_center;
  Double distance;
  Double margin;
};

}  // namespace

[[gnu::flatten]] ShapeSampleOf<Floats> EmitterSphere::sample(
    const PerLane<const EmitterSphere*>& spheres, const Receivers& receivers, WideVec2 u,
    Mask two_sided) {
  const SphereView view(spheres, receivers.position);
  const Mask outside = view.is_outside();
  const Floats versine = view.cone_versine();
  const auto cone = BasisOf<Floats>::around(to_float(view.to_center / view.distance));
  WideVec3 direction = select(outside, cone.to_world(sample_cone(u, versine)), WideVec3{});
  Floats pdf = select(outside, 1 / (2 * kPi * versine), 0);
  const Mask inside = two_sided && view.is_inside();
  if (any(inside)) {
    direction = select(inside, sample_facing_lobe(receivers, u), direction);
    pdf = select(inside, facing_lobe_pdf(receivers, direction), pdf);
  }
  return {direction, select(outside || inside, view.shadow_distance(direction), 0), pdf};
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
