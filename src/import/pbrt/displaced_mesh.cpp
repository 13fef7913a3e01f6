#include "import/pbrt/displaced_mesh.h"

#include "import/recenter.h"

namespace ferry::pbrt {
namespace {

std::vector<Vec3f> smooth_normals(const Cage& cage) {
  std::vector<Vec3f> normals(cage.points.size());
  for (size_t first = 0; first < cage.face_points.size(); first += 3) {
    const std::span corners(&cage.face_points[first], 3);
    const auto point = [&](size_t i) { return to_double(cage.points[corners[i]]); };
    const Vec3d facet = normalize_or(cross(point(1) - point(0), point(2) - point(0)), {});
    for (const uint32_t corner : corners) normals[corner] += to_float(facet);
  }
  return normals;
}

}  // namespace

Displacement read_displacement(Statement& shape, const Texture& height, const Transform& to_world) {
  const double edge_length = shape.number("edgelength", 1);
  if (!(edge_length > 0)) shape.place().fail("\"edgelength\" must be positive");
  const auto& [x, y, z] = to_world.linear;
  Displacement displacement{.image = udim_gap(0, "a constant height", {Rgb::gray(1)}),
                            .edge_length = edge_length / max(length(x), max(length(y), length(z)))};
  if (height.pattern) {
    displacement.image = height.pattern->source;
    for (const auto& [number, tile] : height.pattern->tiles)
      displacement.tiles[number] = tile->source;
    displacement.binding = height.binding(TextureTarget::kBump);
  }
  displacement.binding.strength = height.number();
  return displacement;
}

void displace(const SourceMesh& mesh, const Displacement& displacement, Workspace workspace,
              const std::function<void(Mesh, Vec3d origin)>& output) {
  if (mesh.uvs.empty()) throw BadInput("a mesh that is displaced needs texture coordinates");
  const uint64_t held = mesh.positions.size() * (2 * sizeof(Vec3f) + sizeof(Vec2f)) +
                        mesh.triangles.size() * (sizeof(IndexedTriangle) + sizeof(uint32_t));
  workspace.set_aside(held, "its points and faces");
  Cage cage{.scheme = Cage::Scheme::kNone,
            .points = mesh.positions.read_all(),
            .face_sizes = std::vector<uint32_t>(mesh.triangles.size(), 3),
            .uvs = {mesh.uvs.read_all()},
            .normals = {mesh.normals.read_all()},
            .parts = {{.displacement = displacement}}};
  cage.face_points.reserve(3 * mesh.triangles.size());
  for (const auto& [a, b, c] : mesh.triangles.read_all()) {
    cage.face_points.insert(cage.face_points.end(), {a, b, c});
  }
  if (mesh.normals.empty()) cage.normals.values = smooth_normals(cage);
  const Vec3d origin = mesh.origin + recenter(cage.points);
  tessellate(cage, workspace, [&](Mesh run) { output(std::move(run), origin); });
}

}  // namespace ferry::pbrt
