#include "render/shade/light_grid.h"

namespace ferry {
namespace {

struct Extent {
  Vec3d place;
  double size = 0;
  double triangle_size = kInfinity;  // A typical one's, if it has any.
};

Extent extent_of(const SphereShape& sphere) { return {sphere.center, sphere.radius}; }
Extent extent_of(const DiskShape& disk) { return {disk.center, disk.radius}; }

Extent extent_of(const RectangleShape& rectangle) {
  const double size = max(length(rectangle.edge_u), length(rectangle.edge_v));
  return {rectangle.center, size, size};
}

Extent extent_of(const MeshShape& mesh) {
  if (mesh.triangles.empty()) return {};
  double sum = 0;
  for (const auto [a, b, c] : mesh.triangles) {
    const Vec3d corner = mesh.positions[a];
    sum += max(length(mesh.positions[b] - corner), length(mesh.positions[c] - corner));
  }
  const double size = sum / static_cast<double>(mesh.triangles.size());
  return {mesh.positions[mesh.triangles[0][0]], size, size};
}

Extent extent_of(const AreaLight& area) {
  return std::visit([](const auto& shape) { return extent_of(shape); }, area.shape);
}
Extent extent_of(const PointLight& point) { return {point.position}; }
Extent extent_of(const SpotLight& spot) { return {spot.position, spot.radius}; }
std::optional<Extent> extent_of(const DistantLight&) { return {}; }
std::optional<Extent> extent_of(const EnvironmentLight&) { return {}; }

}  // namespace

// A light's detail is its triangles, or a 64th of the view of a camera that is beside it. Floats
// spoil that where it is under some sixteen steps long.
AnchorGrid grid_for_lights(const Shot& shot, Vec3d scene_origin) {
  double finest = kInfinity;
  for (const Light& light : shot.lights) {
    const auto extent =
        std::visit([](const auto& source) -> std::optional<Extent> { return extent_of(source); },
                   light.source);
    if (!extent) continue;
    const auto [place, size, triangle_size] = *extent;
    const double away = length(place - shot.camera.position) + size;
    // A lamp that is on the camera lights what that looks at.
    const double view = away > 0 ? away : length(place - shot.camera.look_at);
    const double detail = min(triangle_size, view / 64);
    if (detail > 0 && detail < max_component(abs(place - scene_origin)) * 0x1p-19)
      finest = min(finest, detail);
  }
  if (finest == kInfinity) return {};
  return {max(std::ldexp(128.0, std::ilogb(finest)), AnchorGrid::kLeastSpacing)};
}

}  // namespace ferry
