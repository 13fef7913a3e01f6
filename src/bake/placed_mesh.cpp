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
      materials_(materials),
      material_(materials.intern(mesh.material ? *mesh.material : kPlain, mesh.object, place)),
      mirrors_(transform.mirrors()),
      keeps_uvs_(!mesh.uvs.empty() && (material().needs_uvs(0) || material().extras.hair != 0 ||
                                       material().network.facts().stores_hair)),
      keeps_second_uvs_(!mesh.second_uvs.empty() && material().needs_uvs(1)),
      normal_transform_(cofactors(transform.linear)),
      strands_(mesh.strands, transform, mesh.drift, material_, place) {
  check(place);
  spans_ = MeshSpans(mesh);
  majorants_ = mesh.voxels.majorants(material().fingerprint.low);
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
  const auto check_position = [&](Vec3f position, Vec3d shift = {}) {
    const Vec3d p = transform_.point(to_double(position)) + shift;
    if (!is_in_range(p)) {
      throw BadInput("{}: a vertex lands at ({:g}, {:g}, {:g}), which is {}", place, p.x, p.y, p.z,
                     is_finite(p) ? fmt::format("beyond {:g}", kMaxCoordinate) : "not finite");
    }
  };
  for (const auto& [positions, normals] : mesh_.later_keys) {
    if (positions.size() != vertices || normals.size() != mesh_.normals.size() ||
        mesh_.later_keys.size() >= kMaxMotionKeys)
      throw BadInput("{}: the mesh's keys do not fit it", place);
    std::ranges::for_each(positions, check_position);
  }
  for (size_t vertex = 0; vertex < vertices; ++vertex) {
    check_position(mesh_.positions[vertex]);
    if (mesh_.drift) check_position(mesh_.positions[vertex], drift_of(vertex));
    if ((keeps_uvs_ && !is_usable(mesh_.uvs[vertex])) ||
        (keeps_second_uvs_ && !is_usable(mesh_.second_uvs[vertex]))) {
      throw BadInput("{}: a vertex has a texture coordinate that is not finite", place);
    }
  }
}

Hull PlacedMesh::hull() const {
  Hull hull = hull_of(mesh_, transform_);
  if (mesh_.drift) return hull;
  for (const MeshKey& key : mesh_.later_keys) {
    for (const Vec3f position : key.positions)
      hull.push_back(transform_.point(to_double(position)));
    hull = hull_of(hull);
  }
  return hull;
}

Vec3d PlacedMesh::drift_of(size_t vertex) const {
  const Vec3d start = to_double(mesh_.positions[vertex]);
  const Vec3d carried = mesh_.drift.value_or(kNoRate).point(start);
  if (mesh_.later_keys.empty()) return carried;
  const Vec3d step = to_double(mesh_.later_keys[0].positions[vertex]) - start;
  return carried + transform_.vector(step) * static_cast<double>(mesh_.later_keys.size());
}

uint32_t PlacedMesh::normal(Vec3f given) const {
  const Vec3d direction = normal_transform_ * to_double(given);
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
  if (index >= spans_.size()) return outline_of(strands_.segment(index - spans_.size()));
  const MeshSpans::Item item = spans_[index];
  if (item.span.moves()) return outline_of(moving_triangle(item));
  const auto at = [&](uint32_t v) { return transform_.point(to_double(mesh_.positions[v])); };
  const auto [a, b, c] = vertices(item.triangle);
  return {at(a), at(b), at(c)};
}

LooseBrick PlacedMesh::brick(size_t index) const {
  LooseBrick result{mesh_.voxels.bricks[index], mesh_.voxels.look, majorants_[index], kUnnumbered,
                    material_.number};
  result.mesh = hash_of(hash_of_shape(result), material().fingerprint.low);
  return result;
}

UnroundedTriangle PlacedMesh::triangle(size_t index) const {
  UnroundedTriangle result{.index = static_cast<uint32_t>(mesh_.first_index + index),
                           .material = material_.number,
                           .mesh = mesh_.id};
  for (int corner = 0; const uint32_t vertex : vertices(index)) {
    result.corners[corner] = transform_.point(to_double(mesh_.positions[vertex]));
    if (!mesh_.normals.empty()) result.normals[corner] = normal(mesh_.normals[vertex]);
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

UnroundedMovingTriangle PlacedMesh::moving_triangle(MeshSpans::Item item) const {
  const UnroundedTriangle still = triangle(item.triangle);
  UnroundedMovingTriangle result{.uvs = {still.uvs, still.second_uvs},
                                 .span = item.span,
                                 .index = still.index,
                                 .material = still.material,
                                 .mesh = hash_of(still.mesh, item.span.count)};
  if (mesh_.drift) {
    result.corners = still.corners;
    result.normals = {still.normals, still.normals};
    result.mesh = still.mesh;
    for (int corner = 0; const uint32_t vertex : vertices(item.triangle))
      result.ends[corner++] = to_float(drift_of(vertex));
    return result;
  }
  for (int corner = 0; const uint32_t vertex : vertices(item.triangle)) {
    std::array<Vec3d, 2> places;
    for (size_t end = 0; end < 2; ++end) {
      const size_t key = item.span.number + end;
      const auto& positions = key == 0 ? mesh_.positions : mesh_.later_keys[key - 1].positions;
      const auto& normals = key == 0 ? mesh_.normals : mesh_.later_keys[key - 1].normals;
      places[end] = transform_.point(to_double(positions[vertex]));
      if (!normals.empty()) result.normals[end][corner] = normal(normals[vertex]);
    }
    result.corners[corner] = places[0];
    result.ends[corner++] = to_float(places[1] - places[0]);
    if (mesh_.id == 0) result.mesh = hash_of(result.mesh, spans_.hash_of_course(vertex));
  }
  if (mesh_.id == 0) result.mesh = hash_bytes(bytes_of(std::span(&transform_, 1)), result.mesh);
  if (min(std::ranges::min(result.normals[0]), std::ranges::min(result.normals[1])) == 0)
    result.normals = {};
  result.mesh += item.span.number;
  return result;
}

}  // namespace ferry
