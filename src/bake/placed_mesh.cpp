#include "bake/placed_mesh.h"

#include <algorithm>

#include "base/error.h"
#include "base/packing.h"

namespace ferry {
namespace {

const Material kPlain;

}  // namespace

PlacedMesh::PlacedMesh(const Mesh& mesh, const Transform& transform, MaterialTable& materials,
                       const std::string& place)
    : mesh_(mesh),
      transform_(transform),
      material_(materials.intern(mesh.material ? *mesh.material : kPlain, place)),
      mirrors_(transform.mirrors()),
      keeps_uvs_(!mesh.uvs.empty() && material().needs_uvs()),
      normal_transform_(cofactors(transform.linear)) {
  check(place);
}

void PlacedMesh::check(const std::string& place) const {
  const size_t vertices = mesh_.positions.size();
  for (const size_t count : {mesh_.normals.size(), mesh_.uvs.size()}) {
    if (count == 0 || count == vertices) continue;
    throw BadInput("{}: the mesh has {} positions, but {} normals and {} texture coordinates",
                   place, vertices, mesh_.normals.size(), mesh_.uvs.size());
  }
  for (size_t index = 0; index < size(); ++index) {
    const uint32_t last = std::ranges::max(mesh_.triangles[index]);
    if (last < vertices) continue;
    throw BadInput("{}: triangle {} has the vertex index {}, which is out of range: there are {}",
                   place, mesh_.first_index + index, last, vertices);
  }
  for (size_t vertex = 0; vertex < vertices; ++vertex) {
    const Vec3d p = transform_.point(to_double(mesh_.positions[vertex]));
    if (!is_in_range(p)) {
      throw BadInput("{}: a vertex lands at ({:g}, {:g}, {:g}), which is {}", place, p.x, p.y, p.z,
                     is_finite(p) ? fmt::format("beyond {:g}", kMaxCoordinate) : "not finite");
    }
    if (keeps_uvs_ && !(std::isfinite(mesh_.uvs[vertex].x) && std::isfinite(mesh_.uvs[vertex].y))) {
      throw BadInput("{}: a vertex has a texture coordinate that is not finite", place);
    }
  }
}

uint32_t PlacedMesh::normal(uint32_t vertex) const {
  const Vec3d direction = normal_transform_ * to_double(mesh_.normals[vertex]);
  const double size = max_component(abs(direction));
  if (!is_finite(direction) || !std::isnormal(size)) return 0;
  return Octahedral<16>::encode(to_float(direction / (mirrors_ ? -size : size)));
}

UnroundedTriangle PlacedMesh::triangle(size_t index) const {
  std::array<uint32_t, 3> vertices = mesh_.triangles[index];
  if (mirrors_) std::swap(vertices[1], vertices[2]);
  UnroundedTriangle result{.index = static_cast<uint32_t>(mesh_.first_index + index),
                           .material = material_.number,
                           .mesh = mesh_.id};
  for (int corner = 0; corner < 3; ++corner) {
    const uint32_t vertex = vertices[corner];
    result.corners[corner] = transform_.point(to_double(mesh_.positions[vertex]));
    if (!mesh_.normals.empty()) result.normals[corner] = normal(vertex);
    if (keeps_uvs_) result.uvs[corner] = mesh_.uvs[vertex];
  }
  if (std::ranges::min(result.normals) == 0) result.normals = {};
  return result;
}

}  // namespace ferry
