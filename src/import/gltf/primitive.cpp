#include "import/gltf/primitive.h"

#include <algorithm>
#include <cstring>

#include "import/gltf/vertex_colors.h"

namespace ferry::gltf {
namespace {

constexpr uint32_t kScanLength = 1 << 14;

// Numbers the distinct vertices of `corners` from zero, and returns their old numbers.
std::vector<uint32_t> renumber(const std::vector<uint32_t>& corners, Mesh& mesh) {
  std::vector<uint64_t> sorted(corners.size());
  for (size_t i = 0; i < corners.size(); ++i) sorted[i] = uint64_t{corners[i]} << 32 | i;
  std::ranges::sort(sorted);

  std::vector<uint32_t> ids;
  mesh.triangles.resize(corners.size() / 3);
  for (const uint64_t pair : sorted) {
    const auto corner = static_cast<uint32_t>(pair);
    if (ids.empty() || ids.back() != corners[corner]) ids.push_back(corners[corner]);
    mesh.triangles[corner / 3][corner % 3] = ids.size() - 1;
  }
  return ids;
}

template <typename Vector>
std::vector<Vector> read_vectors(const Accessor& accessor, ElementIds ids,
                                 bool may_be_nan = false) {
  FERRY_ASSERT(accessor.components() * sizeof(float) == sizeof(Vector));
  std::vector<Vector> vectors(ids.size());
  const std::vector<float> values =
      may_be_nan ? accessor.unchecked_floats(ids) : accessor.floats(ids);
  std::memcpy(static_cast<void*>(vectors.data()), values.data(), values.size() * sizeof(float));
  return vectors;
}

template <typename Vector>
void displace(std::vector<Vector>& vectors, const std::optional<Accessor>& offsets, float weight,
              ElementIds ids) {
  if (!offsets || vectors.empty()) return;
  const std::vector<Vector> values = read_vectors<Vector>(*offsets, ids);
  for (size_t i = 0; i < vectors.size(); ++i) vectors[i] = vectors[i] + values[i] * weight;
}

bool look_alike(float a, float b) { return std::abs(a - b) <= 0.005f; }

}  // namespace

bool has_vertex_colors(const PrimitiveSource& source) {
  const Json reference = source.json()["attributes"]["COLOR_0"];
  if (!reference) return false;
  const Accessor colors = source.accessor(reference, {"VEC3", "VEC4"});
  for (uint32_t first = 0; first < colors.count(); first += kScanLength) {
    const std::vector<float> values =
        colors.floats(consecutive_ids(first, min<uint32_t>(kScanLength, colors.count() - first)));
    if (!std::ranges::all_of(values, [](float value) { return look_alike(value, 1); })) return true;
  }
  return false;
}

Primitive::Topology Primitive::topology_of(const Json& primitive) {
  switch (const uint64_t mode = primitive["mode"].integer_or(4)) {
    case 4: return Topology::kList;
    case 5: return Topology::kStrip;
    case 6: return Topology::kFan;
    default: primitive["mode"].fail("{} is not a mode of triangles", mode);
  }
}

Primitive::Primitive(const PrimitiveSource& source, const ImportedMaterial& material,
                     const Pose& pose, Warnings& warnings)
    : json_(source.json()),
      topology_(source.is_compressed() ? Topology::kList : topology_of(json_)),
      material_(material.material),
      positions_(source.accessor(json_["attributes"]["POSITION"], {"VEC3"})),
      indices_(source.indices()),
      skin_(pose.skin) {
  if (topology_ == Topology::kList && index_count() % 3 != 0) {
    json_.fail("its {} corners do not make whole triangles", index_count());
  }
  // A compression that the file does not list as required leaves such accessors.
  if (!positions_.has_data() && !json_["targets"]) {
    json_.fail("its positions are not in any buffer view that Ferry can read");
  }

  const Json attributes = json_["attributes"];
  const auto uv_sets_of = [&](const Json& owner) {
    UvSets sets;
    for (size_t i = 0; i < material.uv_sets.size(); ++i)
      sets[i] = attribute(source, owner[fmt::format("TEXCOORD_{}", material.uv_sets[i])], {"VEC2"});
    return sets;
  };
  normals_ = attribute(source, attributes["NORMAL"], {"VEC3"});
  uvs_ = uv_sets_of(attributes);
  for (size_t i = 0; i < material.uv_sets.size(); ++i) {
    if (uvs_[i]) continue;
    warnings.unsupported(Unsupported::kPrimvars, place(),
                         "a textured mesh lacks its texture coordinates");
  }
  if (material.has_vertex_colors) find_colors(source, material, warnings);

  for (size_t i = 0; i < min(json_["targets"].size(), pose.morph_weights.size()); ++i) {
    if (pose.morph_weights[i] == 0) continue;
    const Json target = json_["targets"].at(i);
    morph_targets_.push_back({static_cast<float>(pose.morph_weights[i]),
                              attribute(source, target["POSITION"], {"VEC3"}),
                              attribute(source, target["NORMAL"], {"VEC3"}), uv_sets_of(target)});
  }
  if (skin_) find_influences(source);
}

std::optional<Accessor> Primitive::attribute(const PrimitiveSource& source, const Json& reference,
                                             std::initializer_list<std::string_view> types) const {
  if (!reference) return std::nullopt;
  Accessor accessor = source.accessor(reference, types);
  if (accessor.count() != positions_.count()) {
    reference.fail("has {} elements for {} positions", accessor.count(), positions_.count());
  }
  return accessor;
}

void Primitive::find_colors(const PrimitiveSource& source, const ImportedMaterial& material,
                            Warnings& warnings) {
  colors_ = attribute(source, json_["attributes"]["COLOR_0"], {"VEC3", "VEC4"});
  if (colors_->components() < 4 || material.is_opaque) return;
  for (uint32_t first = 0; first < triangle_count(); first += kScanLength) {
    Mesh mesh;
    const std::vector<float> values = colors_->floats(
        renumber(read_corners(first, min(kScanLength, triangle_count() - first)), mesh));
    for (size_t alpha = 3; alpha < values.size(); alpha += 4) {
      if (look_alike(values[alpha], 1)) continue;
      return warnings.unsupported(Unsupported::kPrimvars, place(),
                                  "the alpha of vertex colours is ignored");
    }
  }
}

void Primitive::find_influences(const PrimitiveSource& source) {
  const Json attributes = json_["attributes"];
  for (int set = 0;; ++set) {
    auto joints = attribute(source, attributes[fmt::format("JOINTS_{}", set)], {"VEC4"});
    auto weights = attribute(source, attributes[fmt::format("WEIGHTS_{}", set)], {"VEC4"});
    if (!joints || !weights) return;
    influences_.push_back({std::move(*joints), std::move(*weights)});
  }
}

uint32_t Primitive::triangle_count() const {
  return topology_ == Topology::kList ? index_count() / 3 : max(index_count(), 2U) - 2;
}

std::vector<uint32_t> Primitive::read_indices(uint32_t first, uint32_t count) const {
  std::vector<uint32_t> ids = consecutive_ids(first, count);
  if (!indices_) return ids;
  return indices_->indices(ids, positions_.count());
}

std::vector<uint32_t> Primitive::read_corners(uint32_t first, uint32_t count) const {
  if (topology_ == Topology::kList) return read_indices(first * 3, count * 3);
  const std::vector<uint32_t> path = read_indices(first, count + 2);
  const uint32_t hub = read_indices(0, 1)[0];
  std::vector<uint32_t> corners;
  for (uint32_t i = 0; i < count; ++i) {
    if (topology_ == Topology::kFan) {
      corners.insert(corners.end(), {path[i + 1], path[i + 2], hub});
    } else {
      const uint32_t odd = (first + i) % 2;
      corners.insert(corners.end(), {path[i], path[i + 1 + odd], path[i + 2 - odd]});
    }
  }
  return corners;
}

Mesh Primitive::read(uint32_t first, uint32_t count) const {
  Mesh mesh{.first_index = first, .material = material_};
  const std::vector<uint32_t> ids = renumber(read_corners(first, count), mesh);
  mesh.positions = read_vectors<Vec3f>(positions_, ids);
  if (normals_) mesh.normals = read_vectors<Vec3f>(*normals_, ids, /*may_be_nan=*/true);
  if (uvs_[0]) mesh.uvs = read_vectors<Vec2f>(*uvs_[0], ids);
  if (uvs_[1]) mesh.second_uvs = read_vectors<Vec2f>(*uvs_[1], ids);
  for (const MorphTarget& target : morph_targets_) {
    displace(mesh.positions, target.positions, target.weight, ids);
    displace(mesh.normals, target.normals, target.weight, ids);
    displace(mesh.uvs, target.uvs[0], target.weight, ids);
    displace(mesh.second_uvs, target.uvs[1], target.weight, ids);
  }
  if (skin_) skin_->pose(mesh, ids, influences_);
  if (colors_) paint_vertices(mesh, colors_->floats(ids), colors_->components());
  return mesh;
}

}  // namespace ferry::gltf
