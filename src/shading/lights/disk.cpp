#include "base/math/basis.h"
#include "base/sampling/warp.h"
#include "shading/lights/flat_view.h"

namespace ferry {
namespace {

double area_of(const EmitterDisk& disk) { return std::numbers::pi * square(double{disk.radius}); }

FlatView<float> view_of(const EmitterDisk& disk, Vec3f eye) {
  const Vec3d from_center = to_double(eye) - disk.center;
  return {dot(from_center, to_double(disk.normal)),
          shadow_margin(abs(disk.center) + Vec3d{3.0 * disk.radius, 0, 0}, from_center,
                        double{disk.anchor_margin}),
          area_of(disk)};
}

struct PlaneCrossing {
  double distance;
  Vec3d from_center;
};

PlaneCrossing cross_plane(const EmitterDisk& disk, const Ray& ray) {
  const Vec3d to_center = disk.center - to_double(ray.origin);
  const Vec3d direction = to_double(ray.direction);
  const Vec3d normal = to_double(disk.normal);
  const double distance = dot(to_center, normal) / dot(direction, normal);
  return {distance, direction * distance - to_center};
}

}  // namespace

std::optional<ShapeSample> EmitterDisk::sample(const Receiver& receiver, Vec2f u,
                                               bool two_sided) const {
  const FlatView<float> view = view_of(*this, receiver.position);
  if (!view.is_lit(two_sided)) return std::nullopt;
  const Vec2f on_disk = sample_disk(u) * radius;
  const Vec3f from_center = Basis::around(normal).to_world({on_disk.x, on_disk.y, 0});
  return view.area_sample(center - to_double(receiver.position) + to_double(from_center));
}

float EmitterDisk::pdf(const Receiver& receiver, Vec3f /*direction*/, float distance) const {
  const FlatView<float> view = view_of(*this, receiver.position);
  return view.is_clear() ? view.area_pdf(distance) : 0;
}

// The distances of its nearest and its farthest point stand for all.
double EmitterDisk::solid_angle(Vec3f eye) const {
  const FlatView<float> view = view_of(*this, eye);
  if (!view.is_clear()) return 0;
  const double height = std::abs(view.height);
  const double aside = safe_sqrt(length_squared(to_double(eye) - center) - square(height));
  const double squared = std::sqrt((square(height) + square(max(0.0, aside - radius))) *
                                   (square(height) + square(aside + radius)));
  return min(view.area * height / (squared * std::sqrt(squared)), 2 * std::numbers::pi);
}

EmitterBounds EmitterDisk::bounds(bool two_sided) const {
  return flat_bounds(box(), normal, area_of(*this), two_sided);
}

float EmitterDisk::shadow_distance(const Ray& ray, float distance) const {
  const FlatView<float> view = view_of(*this, ray.origin);
  return view.is_clear() ? view.shadow_distance(distance) : distance;
}

Box EmitterDisk::box() const {
  const Vec3d n2 = to_double(normal) * to_double(normal);
  const Vec3d reach = Vec3d{std::sqrt(n2.y + n2.z), std::sqrt(n2.z + n2.x), std::sqrt(n2.x + n2.y)};
  return padded({to_float(center - reach * radius), to_float(center + reach * radius)});
}

std::optional<float> EmitterDisk::intersect(const Ray& ray) const {
  const PlaneCrossing crossing = cross_plane(*this, ray);
  const auto distance = static_cast<float>(crossing.distance);
  if (distance > 0 && length(crossing.from_center) <= radius) return distance;
  return std::nullopt;
}

SurfacePoint EmitterDisk::surface(const Ray& ray) const {
  const Vec3d n = to_double(normal);
  const Vec3d from_center = cross_plane(*this, ray).from_center;
  const Vec3d position = center + (from_center - n * dot(from_center, n));
  return {position, normal, clearance_at(position, normal, radius)};
}

}  // namespace ferry
