#include "shading/shot/courses.h"

#include <algorithm>
#include <set>
#include <utility>

#include "geometry/course.h"
#include "shading/lights/light_controls.h"
#include "shading/lights/light_motion.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// A direction that changes evenly does not turn evenly.
constexpr size_t kLeastStepsOfATurn = 16;

// Each of these takes a light, or its shape, through a transform.

void move(PointLight& point, const Transform& by) { point.position = by.point(point.position); }

void move(SpotLight& spot, const Transform& by) {
  spot.position = by.point(spot.position);
  spot.direction = by.vector(spot.direction);
  spot.up = by.vector(spot.up);
  if (spot.keeps_radiance) spot.radius *= length(by.linear.x);
}

void move(DistantLight& sun, const Transform& by) { sun.direction = by.vector(sun.direction); }
void move(EnvironmentLight& sky, const Transform& by) { sky.to_world = by.linear * sky.to_world; }

void move(SphereShape& sphere, const Transform& by) {
  sphere = {by.point(sphere.center), sphere.radius * length(by.linear.x)};
}

void move(DiskShape& disk, const Transform& by) {
  const Vec3d across = Aim(disk.normal, {}).right;
  disk = {by.point(disk.center), by.linear.inverse().transposed_times(disk.normal),
          disk.radius * (length(by.vector(across)) / length(across))};
}

void move(RectangleShape& rectangle, const Transform& by) {
  rectangle.center = by.point(rectangle.center);
  rectangle.edge_u = by.vector(rectangle.edge_u);
  rectangle.edge_v = by.vector(rectangle.edge_v);
}

void move(MeshShape& mesh, const Transform& by) {
  for (Vec3d& position : mesh.positions) position = by.point(position);
  for (std::vector<Vec3d>& key : mesh.deformation) {
    for (Vec3d& offset : key) offset = by.vector(offset);
  }
}

void move(AreaLight& area, const Transform& by) {
  std::visit([&](auto& shape) { move(shape, by); }, area.shape);
  area.beam.axis = by.vector(area.beam.axis);
  area.beam.ies_up = by.vector(area.beam.ies_up);
}

Course course_of(const Light& light) {
  std::vector<Transform> keys(1);
  for (const LightKey& key : light.motion) keys.push_back({key.matrix, key.position});
  return Course(keys);
}

// `key` is about the light's own place.
Light posed(Light light, const Transform& key) {
  const Vec3d pivot = place_of(light);
  const Transform by{key.linear, pivot - key.linear * pivot + key.translation};
  std::visit([&](auto& source) { move(source, by); }, light.source);
  light.motion.clear();
  return light;
}

// Gives the axes that are fixed in one light, with its size, at each of the times that it is shown.
class LightAxes {
 public:
  Matrix3d operator()(const Light& light) { return std::visit(*this, light.source); }

  Matrix3d operator()(const PointLight& /*point*/) { return {}; }
  Matrix3d operator()(const SpotLight& spot) {
    const double size = spot.keeps_radiance && spot.radius > 0 ? spot.radius : 1;
    return aimed(spot.direction, spot.has_a_top() ? std::optional(spot.up) : std::nullopt, size);
  }
  Matrix3d operator()(const DistantLight& sun) { return aimed(sun.direction, {}, 1); }
  Matrix3d operator()(const EnvironmentLight& sky) {
    return sky.image.empty() ? Matrix3d{} : sky.to_world;
  }
  Matrix3d operator()(const AreaLight& area) {
    return std::visit([&](const auto& shape) { return of(shape, area.beam); }, area.shape);
  }

 private:
  static std::optional<Vec3d> top_of(const AreaBeam& beam) {
    return beam.has_a_top() ? std::optional(beam.ies_up) : std::nullopt;
  }
  static Matrix3d spanned(Vec3d u, Vec3d v) {
    return {u, v, cross(u, v) / std::sqrt(length(cross(u, v)))};
  }

  // What is round may have any top, so it keeps its first.
  Matrix3d aimed(Vec3d direction, std::optional<Vec3d> top, double size) {
    if (!first_top_) first_top_ = Aim(direction, {}).up;
    const Aim aim(direction, top.value_or(*first_top_));
    return {aim.right * size, aim.up * size, aim.forward * size};
  }

  Matrix3d of(const SphereShape& sphere, const AreaBeam& beam) {
    const bool has_axis = !beam.is_even() && beam.axis != Vec3d{};
    return aimed(has_axis ? beam.axis : Vec3d{0, -1, 0}, top_of(beam), sphere.radius);
  }
  Matrix3d of(const DiskShape& disk, const AreaBeam& beam) {
    return aimed(disk.normal, top_of(beam), disk.radius);
  }
  static Matrix3d of(const RectangleShape& rectangle, const AreaBeam& /*beam*/) {
    return spanned(rectangle.edge_u, rectangle.edge_v);
  }
  // A mesh goes as its largest triangle does.
  Matrix3d of(const MeshShape& mesh, const AreaBeam& /*beam*/) {
    if (mesh.triangles.empty()) return {};
    const auto edge = [&](const std::array<uint32_t, 3>& corners, int to) {
      return mesh.positions[corners[to]] - mesh.positions[corners[0]];
    };
    const auto area = [&](const auto& one) { return length(cross(edge(one, 1), edge(one, 2))); };
    if (!triangle_)
      triangle_ = std::ranges::max_element(mesh.triangles, {}, area) - mesh.triangles.begin();
    const auto& corners = mesh.triangles[min(*triangle_, mesh.triangles.size() - 1)];
    return spanned(edge(corners, 1), edge(corners, 2));
  }

  std::optional<Vec3d> first_top_;
  std::optional<size_t> triangle_;
};

// A light that shrinks to nothing or turns inside out only travels.
Matrix3d change_between(const Matrix3d& from, const Matrix3d& to) {
  constexpr double kRounding = 1e-6;
  const Matrix3d one;
  const LightKey key{.matrix = to * from.inverse()};
  const auto& [x, y, z] = key.matrix;
  const bool changes = length(x - one.x) + length(y - one.y) + length(z - one.z) > kRounding;
  return changes && key.is_regular() ? key.matrix : one;
}

// The least multiple of `unit` whose even steps meet every corner, or else the greatest.
size_t steps_for(std::span<const double> corners, size_t unit, size_t least) {
  size_t steps = unit;
  const auto is_missed = [&](double time) {
    const double step = time * static_cast<double>(steps);
    return std::abs(step - std::round(step)) > 1e-9;
  };
  while (steps + unit <= kMaxLightKeys &&
         (steps < least || std::ranges::any_of(corners, is_missed)))
    steps += unit;
  return steps;
}

Light followed(const Light& light, const Light& before, size_t steps,
               const std::function<void(Light&, double time)>& place) {
  const Course inherited = course_of(before);
  const Course stated = course_of(light);
  const auto time_of = [&](size_t step) { return time_of_key(step, steps + 1); };
  LightAxes axes_of;
  Light start;
  std::vector<Transform> poses;
  bool has_inherited_axes = true;
  for (size_t step = 0; step <= steps; ++step) {
    const Light unchanged = posed(before, inherited.at(time_of(step)));
    Light now = unchanged;
    place(now, time_of(step));
    if (!is_sound(now)) now = light;
    poses.push_back({axes_of(now), place_of(now)});
    has_inherited_axes &= poses.back().linear == axes_of(unchanged);
    if (step == 0) start = std::move(now);
  }
  start.motion.clear();
  for (size_t step = 1; step <= steps; ++step) {
    const Transform more = stated.at(time_of(step));
    const Matrix3d change = has_inherited_axes
                                ? inherited.at(time_of(step)).linear
                                : change_between(poses[0].linear, poses[step].linear);
    start.motion.push_back(
        {poses[step].translation - poses[0].translation + more.translation, more.linear * change});
  }
  if (std::ranges::count(start.motion, LightKey{}) == std::ssize(start.motion))
    start.motion.clear();
  // A spot's ball does not change its intensity, as a stretch would.
  if (auto* spot = std::get_if<SpotLight>(&start.source))
    spot->radius = std::get<SpotLight>(light.source).radius;
  return start;
}

CameraChange change_between(const CameraSettings& from, const CameraSettings& to) {
  return {.position = to.position - from.position,
          .look_at = to.look_at - from.look_at,
          .up = to.up - from.up,
          .fov = to.fov - from.fov,
          .orthographic_height = to.orthographic_height - from.orthographic_height,
          .shift = {to.shift[0] - from.shift[0], to.shift[1] - from.shift[1]}};
}

}  // namespace

void set_course(CameraSettings& camera, std::span<const double> corners,
                const std::function<void(CameraSettings&, double time)>& place) {
  const CameraMotion other = std::exchange(camera.motion, {});
  place(camera, 0);
  const auto change_at = [&](double time) {
    CameraSettings now = camera;
    place(now, time);
    return change_between(camera, now);
  };
  std::set<double> times(corners.begin(), corners.end());
  CameraMotion motion = other;
  for (const CameraKey& key : other.via) times.erase(key.time);
  for (const double time : times) {
    const auto is_later = [&](const CameraKey& key) { return key.time > time; };
    motion.via.insert(std::ranges::find_if(motion.via, is_later), {other.at(time), time});
  }
  for (CameraKey& key : motion.via) key.add(change_at(key.time), 1);
  motion.add(change_at(1), 1);
  camera.motion = std::move(motion);
}

void set_course(Light& light, const Light& before, std::span<const double> corners,
                const std::function<void(Light&, double time)>& place) {
  if (!is_sound(light) || !is_sound(before)) return;  // The check of the shot will say why.
  const size_t unit = std::max({size_t{1}, light.motion.size(), before.motion.size()});
  Light found = followed(light, before, steps_for(corners, unit, 2), place);
  const auto turns = [](const LightKey& key) { return key.matrix != Matrix3d{}; };
  if (std::ranges::any_of(found.motion, turns) || std::ranges::any_of(before.motion, turns))
    found = followed(light, before, steps_for(corners, unit, kLeastStepsOfATurn), place);
  light = std::move(found);
}

void hold_brightness(Light& light, double time) {
  if (!varies(light) || !is_sound(light)) return;
  light.dark.clear();
  const Rgb gain = Rgb::gray(LightMotion(light, {}).gain_at(time));
  if (auto* spot = std::get_if<SpotLight>(&light.source)) {
    spot->intensity = scaled_light(spot->intensity, gain);
    spot->keeps_radiance = false;
  } else if (auto* area = std::get_if<AreaLight>(&light.source)) {
    area->radiance = scaled_light(area->radiance, gain);
    area->keeps_power = false;
    if (auto* mesh = std::get_if<MeshShape>(&area->shape)) mesh->deformation.clear();
  }
}

}  // namespace ferry
