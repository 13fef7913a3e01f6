#include "import/gltf/skin.h"

namespace ferry::gltf {
namespace {

constexpr size_t kMaxJoints = 1 << 16;

// The direction of the inverse transpose, which exists even for a singular matrix.
Vec3d transformed_normal(const Matrix3d& m, Vec3d normal) {
  const Matrix3d cofactors{cross(m.y, m.z), cross(m.z, m.x), cross(m.x, m.y)};
  return normalize_or(cofactors * (m.determinant() < 0 ? -normal : normal), normal);
}

}  // namespace

Skin::Skin(const Document& document, const Json& json, const NodeTree& nodes) {
  const Json joints = json["joints"];
  if (joints.size() == 0 || joints.size() > kMaxJoints) {
    joints.fail("must list from 1 to {} nodes", kMaxJoints);
  }
  for (const Json& joint : joints.elements()) {
    joints_.push_back(nodes.to_world(joint.index_into(document["nodes"])));
  }
  origin_ = joints_[0].translation;
  for (Transform& joint : joints_) joint.translation -= origin_;

  if (const Json reference = json["inverseBindMatrices"]) {
    const Accessor matrices(document, reference, {"MAT4"});
    if (matrices.count() < joints_.size())
      reference.fail("has fewer matrices than the skin joints");
    const std::vector<float> values = matrices.floats(consecutive_ids(0, joints_.size()));
    for (size_t i = 0; i < joints_.size(); ++i) {
      joints_[i] = joints_[i] * affine_part(&values[i * 16]);
    }
  }
}

void Skin::pose(Mesh& mesh, ElementIds ids, std::span<const Influences> sets) const {
  std::vector<Vec3f> positions(mesh.positions.size());
  std::vector<Vec3f> normals(mesh.normals.size());
  std::vector<float> totals(mesh.positions.size());
  for (const Influences& set : sets) {
    const std::vector<uint32_t> joints = set.joints.indices(ids, joints_.size());
    const std::vector<float> weights = set.weights.floats(ids);
    for (size_t i = 0; i < weights.size(); ++i) {
      if (weights[i] <= 0) continue;
      const size_t vertex = i / 4;
      const Transform& joint = joints_[joints[i]];
      totals[vertex] += weights[i];
      positions[vertex] += to_float(joint.point(to_double(mesh.positions[vertex]))) * weights[i];
      if (normals.empty()) continue;
      const Vec3d normal = transformed_normal(joint.linear, to_double(mesh.normals[vertex]));
      normals[vertex] += to_float(normal) * weights[i];
    }
  }
  for (size_t vertex = 0; vertex < positions.size(); ++vertex) {
    if (totals[vertex] == 0) {
      mesh.positions[vertex] = to_float(joints_[0].point(to_double(mesh.positions[vertex])));
      continue;
    }
    mesh.positions[vertex] = positions[vertex] / totals[vertex];
    if (!normals.empty()) mesh.normals[vertex] = normals[vertex];
  }
  if (joints_[0].mirrors()) {
    for (auto& triangle : mesh.triangles) std::swap(triangle[1], triangle[2]);
  }
}

}  // namespace ferry::gltf
