#include "import/usd/light_shapes.h"

#include <algorithm>

#include "shading/lights/light_controls.h"

namespace ferry::usd {
namespace {

void require_room(size_t triangles) {
  if (triangles <= kMaxEmitters) return;
  throw BadInput("mesh lights that have controls may have at most {} triangles in all",
                 kMaxEmitters);
}

double area_of(const MeshShape& mesh) {
  double area = 0;
  for (const auto [a, b, c] : mesh.triangles) {
    const Vec3d corner = mesh.positions[a];
    area += length(cross(mesh.positions[b] - corner, mesh.positions[c] - corner)) / 2;
  }
  return area;
}

Transform transform_of(const Json& json) {
  const std::vector<double> numbers = json.numbers_or(std::vector<double>(12));
  const auto column = [&](size_t i) {
    return Vec3d{numbers[3 * i], numbers[3 * i + 1], numbers[3 * i + 2]};
  };
  return {{column(0), column(1), column(2)}, column(3)};
}

}  // namespace

void LightShapes::add(uint64_t shape, const Mesh& mesh, const Transform& transform) {
  const std::scoped_lock lock(mutex_);
  require_room(triangle_count_ += mesh.triangles.size());
  const auto point = [&](uint32_t index) {
    const Vec3d position = transform.point(to_double(mesh.positions[index]));
    if (!is_finite(position)) throw BadInput("a point of a mesh light is not finite");
    return Point{position.x + 0.0, position.y + 0.0, position.z + 0.0};  // With no negative zero.
  };
  for (auto [a, b, c] : mesh.triangles) {
    if (transform.mirrors()) std::swap(b, c);
    shapes_[shape].push_back({point(a), point(b), point(c)});
  }
}

// They are sorted, since they came in an order that depends on the threads.
MeshShape LightShapes::placed(std::vector<Triangle> triangles, const Transform& transform) {
  std::ranges::sort(triangles);
  MeshShape mesh;
  std::map<Point, uint32_t> indices;
  const auto index_of = [&](const Point& point) {
    const auto [entry, is_new] = indices.try_emplace(point, indices.size());
    if (is_new) mesh.positions.push_back(transform.point({point[0], point[1], point[2]}));
    return entry->second;
  };
  for (auto [a, b, c] : triangles) {
    if (transform.mirrors()) std::swap(b, c);
    mesh.triangles.push_back({index_of(a), index_of(b), index_of(c)});
  }
  return mesh;
}

void LightShapes::give_to(Shot& shot, const Json& uses) {
  size_t count = 0;
  for (const Json& use : uses.elements()) {
    const uint64_t index = use["light"].integer();
    auto* light =
        index < shot.lights.size() ? std::get_if<AreaLight>(&shot.lights[index].source) : nullptr;
    if (light == nullptr) use["light"].fail("is not an area light");
    const std::vector<Triangle>& triangles = shapes_[use["shape"].integer()];
    require_room(count += triangles.size());
    MeshShape mesh = placed(triangles, transform_of(use["transform"]));
    if (const double area = area_of(mesh); use["normalize"].boolean_or(false) && area > 0)
      light->radiance = scaled_light(light->radiance, Rgb::gray(to_float(min(1 / area, 1e30))));
    light->shape = std::move(mesh);
    // Its keys were about zero, since it had no positions.
    const Vec3d place = place_of(shot.lights[index]);
    for (LightKey& key : shot.lights[index].motion) key.position += key.matrix * place - place;
  }
}

}  // namespace ferry::usd
