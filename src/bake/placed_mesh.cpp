#include "bake/placed_mesh.h"

#include <algorithm>

#include "base/error.h"
#include "base/math/packing.h"

namespace ferry {
namespace {

const Material kPlain;

bool is_usable(Vec2f uv) { return std::isfinite(uv.x) && std::isfinite(uv.y); }

}  // namespace

PlacedMesh::PlacedMesh(const Mesh& mesh, const Transform& transform, MaterialTable& materials,
                       const std::string& place)
    : mesh_(mesh),
      transform_(transform),
      material_(materials.intern(mesh.material ? *mesh.material : kPlain, mesh.object, place)),
      mirrors_(transform.mirrors()),
      keeps_uvs_(!mesh.uvs.empty() && (material().needs_uvs(0) || material().extras.hair != 0)),
      keeps_second_uvs_(!mesh.second_uvs.empty() && material().needs_uvs(1)),
      normal_transform_(cofactors(transform.linear)),
      strands_(mesh.strands, transform, material_, place) {
  check(place);
}

void PlacedMesh::check(const std::string& place) const {
  FERRY_ASSERT(bricks() == 0 ||
               (transform_.linear == Transform().linear && transform_.translation == Vec3d{}));
  if (!mesh_.voxels.look.is_sound()) {
    throw BadInput("{}: a coefficient of the volume is not from 0 to {:g}", place,
                   VolumeLook::kMostCoefficient);
  }
  const size_t vertices = mesh_.positions.size();
  for (const size_t count : {mesh_.normals.size(), mesh_.uvs.size()}) {
    if (count == 0 || count == vertices) continue;
    throw BadInput("{}: the mesh has {} positions, but {} normals and {} texture coordinates",
                   place, vertices, mesh_.normals.size(), mesh_.uvs.size());
  }
  if (keeps_second_uvs_ && mesh_.second_uvs.size() != vertices) {
    throw BadInput("{}: the mesh has {} positions, but {} texture coordinates in its second set",
                   place, vertices, mesh_.second_uvs.size());
  }
  for (size_t index = 0; index < mesh_.triangles.size(); ++index) {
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
    if ((keeps_uvs_ && !is_usable(mesh_.uvs[vertex])) ||
        (keeps_second_uvs_ && !is_usable(mesh_.second_uvs[vertex]))) {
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

std::array<uint32_t, 3> PlacedMesh::vertices(size_t index) const {
  const auto [a, b, c] = mesh_.triangles[index];
  return {a, mirrors_ ? c : b, mirrors_ ? b : c};
}

std::array<Vec3d, 3> PlacedMesh::corners(size_t index) const {
  if (index >= size() - bricks()) return outline_of(mesh_.voxels.bricks[index + bricks() - size()]);
  if (index >= mesh_.triangles.size())
    return outline_of(strands_.segment(index - mesh_.triangles.size()));
  const auto at = [&](uint32_t v) { return transform_.point(to_double(mesh_.positions[v])); };
  const auto [a, b, c] = vertices(index);
  return {at(a), at(b), at(c)};
}

LooseBrick PlacedMesh::brick(size_t index) const {
  LooseBrick result{mesh_.voxels.bricks[index], mesh_.voxels.look, kUnnumbered, material_.number};
  result.mesh = hash_of(hash_of_shape(result), material().fingerprint.low);
  return result;
}

UnroundedTriangle PlacedMesh::triangle(size_t index) const {
  UnroundedTriangle result{.corners = corners(index),
                           .index = static_cast<uint32_t>(mesh_.first_index + index),
                           .material = material_.number,
                           .mesh = mesh_.id};
  for (int corner = 0; const uint32_t vertex : vertices(index)) {
    if (!mesh_.normals.empty()) result.normals[corner] = normal(vertex);
    if (keeps_uvs_) result.uvs[corner] = mesh_.uvs[vertex];
    if (keeps_second_uvs_) result.second_uvs[corner] = mesh_.second_uvs[vertex];
    ++corner;
  }
  if (std::ranges::min(result.normals) == 0) result.normals = {};
  if (mesh_.id == 0) {
    result.index = kUnnumbered;
    result.mesh = hash_bytes(shape_of(result), material().fingerprint.low);
    if (keeps_second_uvs_)
      result.mesh = hash_bytes(bytes_of(std::span<const Vec2f>(result.second_uvs)), result.mesh);
  }
  return result;
}

}  // namespace ferry
