#include "shading/shot/mesh_pose.h"

#include <algorithm>
#include <numbers>

#include "shading/lights/aim.h"
#include "shading/lights/light_controls.h"

namespace ferry {
namespace {

constexpr double kLeastSineOfAPose = 1e-6;

struct Surface {
  explicit Surface(const MeshShape& mesh, Vec3d toward_viewer = {}) {
    for (const auto& [a, b, c] : mesh.triangles) {
      if (std::max({a, b, c}) >= mesh.positions.size()) continue;  // The shot's check refuses it.
      const Vec3d normal =
          cross(mesh.positions[b] - mesh.positions[a], mesh.positions[c] - mesh.positions[a]) / 2.0;
      facing += normal;
      area += length(normal);
      seen += max(dot(normal, toward_viewer), 0.0);
    }
  }
  bool is_closed() const { return length(facing) < area / 4; }  // A hemisphere has a half.

  Vec3d facing;
  double area = 0;
  double seen = 0;  // The area that it shows to the viewer.
};

// Both have unit length. Two reflections make a turn.
Matrix3d shortest_turn(Vec3d from, Vec3d to) {
  const Vec3d halfway =
      length(from + to) > kLeastSineOfAPose ? normalize(from + to) : Aim(from, {0, 1, 0}).right;
  const auto turned = [&](Vec3d v) {
    v = v - from * (2 * dot(v, from));
    return v - halfway * (2 * dot(v, halfway));
  };
  return {turned({1, 0, 0}), turned({0, 1, 0}), turned({0, 0, 1})};
}

Rgb radiance_over(Rgb light, double area) {
  return scaled_light(light, Rgb::gray(to_float(min(1 / area, 1e30))));
}

void transform_mesh(const Matrix3d& by, Light& light) {
  const Vec3d pivot = place_of(light);
  auto& mesh = std::get<MeshShape>(std::get<AreaLight>(light.source).shape);
  for (Vec3d& position : mesh.positions) position = pivot + by * (position - pivot);
  for (std::vector<Vec3d>& key : mesh.deformation) {
    for (Vec3d& offset : key) offset = by * offset;
  }
}

}  // namespace

void face_mesh_toward(Vec3d direction, Light& light) {
  const Surface surface(*mesh_of(light));
  if (!std::isnormal(surface.area)) return;
  Vec3d& axis = std::get<AreaLight>(light.source).beam.axis;
  const Vec3d aim = normalize_or(axis, {0, -1, 0});
  const Vec3d from = surface.is_closed() ? aim : normalize(surface.facing);
  const Vec3d to = normalize(direction);
  transform_mesh(shortest_turn(from, to), light);
  if (length(aim - from) < kLeastSineOfAPose) axis = to;
}

void give_mesh_a_radius(double radius, Light& light) {
  const Surface surface(*mesh_of(light));
  if (!std::isnormal(surface.area)) return;
  const double unit_area = (surface.is_closed() ? 4 : 1) * std::numbers::pi;
  const double scale = radius * std::sqrt(unit_area / surface.area);
  transform_mesh({{scale, 0, 0}, {0, scale, 0}, {0, 0, scale}}, light);
  Rgb& radiance = std::get<AreaLight>(light.source).radiance;
  if (mesh_of(light)->keeps_intensity) radiance = radiance_over(radiance, scale * scale);
}

void give_mesh_an_intensity(Rgb intensity, Light& light) {
  auto& area = std::get<AreaLight>(light.source);
  const Surface surface(*mesh_of(light), normalize_or(area.beam.axis, {0, -1, 0}));
  const double seen = surface.is_closed() ? surface.seen : length(surface.facing);
  if (std::isnormal(seen)) area.radiance = radiance_over(intensity, seen);
}

}  // namespace ferry
