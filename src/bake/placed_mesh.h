#pragma once

#include "bake/batch.h"
#include "bake/hull/hull.h"
#include "bake/items.h"
#include "bake/material_table.h"
#include "bake/mesh_spans.h"
#include "bake/placed_strands.h"

namespace ferry {

// A mesh under its transform, as loose primitives. It refers to its arguments, and copies nothing.
class PlacedMesh {
 public:
  // Checks the whole mesh, and throws BadInput that starts with `place`.
  PlacedMesh(const Mesh& mesh, const Transform& transform, MaterialTable& materials,
             const std::string& place);

  bool moves() const { return !mesh_.later_keys.empty() || mesh_.strands.keys > 1 || is_carried(); }
  bool drifts() const { return mesh_.drift.has_value(); }
  bool is_animated() const { return mesh_.is_animated; }
  size_t size() const { return spans_.size() + strands_.size() + bricks(); }
  size_t bricks() const { return mesh_.voxels.bricks.size(); }
  size_t curve_segments() const { return strands_.size(); }
  const BakedMaterial& material() const { return material_.material; }
  Vec3d translation() const { return transform_.translation; }
  Hull hull() const;
  // The outline of each primitive, for a survey.
  std::array<Vec3d, 3> corners(size_t index) const;
  UnroundedTriangle triangle(size_t index) const;
  // Gives each primitive before it is rounded, kind after kind.
  void for_each(auto visit) const {
    for (size_t index = 0; index < spans_.size(); ++index) {
      if (const MeshSpans::Item item = spans_[index]; item.span.moves()) {
        visit(moving_triangle(item));
      } else {
        visit(triangle(item.triangle));
      }
    }
    for (size_t index = 0; index < strands_.size(); ++index) visit(strands_.segment(index));
    for (size_t index = 0; index < bricks(); ++index) visit(brick(index));
  }
  // Rounds the primitives about `origin`, and hands over those that do not collapse, in spans of
  // one kind.
  void settle(Vec3d origin, auto take) const {
    LoosePrimitives::Each<ItemList> batches;
    const uint32_t material = materials_.about(origin, material_.number);
    for_each([&](const auto& unrounded) {
      using T = decltype(rounded(unrounded, origin));
      std::vector<T>& batch = batches.of<T>();
      if (batch.empty()) batch.reserve(min(size(), kRecordsInBatch<T>));
      batch.emplace_back(rounded(unrounded, origin)).material = material;
      if (is_collapsed(batch.back()) || drifts_from_nothing(unrounded, origin)) batch.pop_back();
      if (batch.size() < kRecordsInBatch<T>) return;
      take(std::span<const T>(batch));
      batch.clear();
    });
    batches.for_each(
        [&]<typename T>(const std::vector<T>& rest) { take(std::span<const T>(rest)); });
  }

 private:
  void check(const std::string& place) const;
  std::array<uint32_t, 3> vertices(size_t index) const;
  LooseBrick brick(size_t index) const;
  uint32_t normal(Vec3f given) const;
  UnroundedMovingTriangle moving_triangle(MeshSpans::Item item) const;
  bool is_carried() const { return mesh_.drift.value_or(kNoRate) != kNoRate; }
  // How far it goes, if the mesh has a `drift`.
  Vec3d drift_of(size_t vertex) const;
  template <typename Unrounded>
  bool drifts_from_nothing(const Unrounded& one, Vec3d origin) const {
    if constexpr (std::is_same_v<Unrounded, UnroundedMovingTriangle>) {
      return mesh_.drift &&
             is_collapsed(rounded(UnroundedTriangle{.corners = one.corners}, origin));
    } else {
      return false;
    }
  }

  const Mesh& mesh_;
  MeshSpans spans_;
  std::vector<Majorant> majorants_;
  const Transform& transform_;
  MaterialTable& materials_;
  MaterialTable::Entry material_;
  bool mirrors_;
  bool keeps_uvs_;
  bool keeps_second_uvs_;
  Matrix3d normal_transform_;
  PlacedStrands strands_;
};

// The inverse transpose times the determinant, which a singular matrix has too.
inline Matrix3d cofactors(const Matrix3d& m) {
  return {cross(m.y, m.z), cross(m.z, m.x), cross(m.x, m.y)};
}

inline bool is_in_range(Vec3d point) {
  return is_finite(point) && max_component(abs(point)) <= kMaxCoordinate;
}

}  // namespace ferry
