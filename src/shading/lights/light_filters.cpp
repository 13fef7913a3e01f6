#include "shading/lights/light_filters.h"

#include "shading/lights/light_controls.h"
#include "shading/lights/soft_edge.h"

namespace ferry {

LightFilters::LightFilters(std::span<const Light> lights) {
  for (const Light& light : lights) {
    if (light.blockers.empty()) continue;
    filters_.emplace_back(light.blockers.begin(), light.blockers.end());
    numbers_[&light] = static_cast<LightFilter>(filters_.size());
  }
}

LightFilter LightFilters::of(const Light& light) const {
  return light.blockers.empty() ? 0 : numbers_.at(&light);
}

Rgb LightFilters::transmittance(LightFilter filter, Vec3d point, Vec3f direction,
                                float distance) const {
  Rgb left = Rgb::gray(1);
  for (const Placed& blocker : filters_[filter - 1]) {
    const double cover = blocker.cover(point, to_double(direction), distance);
    const float effect =
        to_float(blocker.stated.inverted ? 1 - cover : cover) * blocker.stated.density;
    left = scaled_light(left, blocker.stated.tint * effect + Rgb::gray(1 - effect));
  }
  return left;
}

size_t LightFilters::resident_bytes() const {
  constexpr size_t kBytesOfAFilter = 96;
  size_t bytes = filters_.size() * kBytesOfAFilter;
  for (const std::vector<Placed>& filter : filters_) bytes += filter.size() * sizeof(Placed);
  return bytes;
}

LightFilters::Placed::Placed(const LightBlocker& blocker) : stated(blocker) {
  const Transform turn = Transform::rotate(blocker.rotation.z, {0, 0, 1}) *
                         Transform::rotate(blocker.rotation.y, {0, 1, 0}) *
                         Transform::rotate(blocker.rotation.x, {1, 0, 0});
  to_local = (turn.linear * blocker.matrix).inverse();
}

double LightFilters::Placed::cover(Vec3d point, Vec3d direction, double distance) const {
  // A card that lies right on its light must count as in front of it.
  constexpr double kJustBeyond = 1 + 0x1p-10;
  if (stated.shape == LightBlocker::Shape::kRange)
    return 1 - soft_edge(distance - stated.radius, stated.edge);
  const Vec3d start = to_local * (point - stated.center);
  if (stated.shape == LightBlocker::Shape::kBox) return depth_at(start);
  const Vec3d along = to_local * direction;
  const double to_plane = -start.z / along.z;
  if (!(to_plane > 0 && to_plane < distance * kJustBeyond)) return 0;
  const double depth = depth_at({start.x + along.x * to_plane, start.y + along.y * to_plane, 0});
  return stated.shape == LightBlocker::Shape::kCard ? depth : 1 - depth;
}

double LightFilters::Placed::depth_at(Vec3d local) const {
  const double from_core = length(max(abs(local) - stated.size / 2.0, Vec3d{}));
  return 1 - soft_edge(from_core - stated.radius, stated.edge);
}

}  // namespace ferry
