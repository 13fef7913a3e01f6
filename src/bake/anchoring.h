#pragma once

#include <set>
#include <vector>

#include "bake/placed_mesh.h"
#include "base/sections.h"

// What a survey needs to tell whether a scene is wide (geometry/anchor_grid.h), and to anchor it.
namespace ferry {

// How large the details of one mesh are.
class MeshDetail {
 public:
  void add(const std::array<Vec3d, 3>& triangle);

  // How far from their origin floats still hold the mesh, and rays that leave it clear of it. A
  // few slivers do not count. It is infinite if there is nothing to hold.
  double tolerance() const;
  bool is_exceeded_by(Vec3d offset) const { return max_component(abs(offset)) > tolerance(); }
  Vec3d lower() const { return lower_; }
  Vec3d upper() const { return upper_; }

 private:
  static constexpr int kLeastExponent = -64;

  double size_after(uint32_t count, double least) const;

  Vec3d lower_{kInfinity, kInfinity, kInfinity};
  Vec3d upper_{-kInfinity, -kInfinity, -kInfinity};
  std::array<uint32_t, 128> by_exponent_{};  // Of their sizes.
};

// The finest grid in which some points fill only so many cells, whatever their order.
class PointSpread {
 public:
  static constexpr size_t kMostCells = 1024;

  void add(Vec3d point);
  double spacing() const { return spacing_; }

  void write(SectionWriter& writer) const;
  void add(SectionReader& reader);

 private:
  using Cell = std::array<double, 3>;  // Its lower corner.

  void coarsen_to(double spacing);

  double spacing_ = 0x1p-60;
  std::set<Cell> cells_;
};

// The least tolerant of the meshes whose own translations exceed their tolerances, whatever their
// order. Each can be given a grid that suits it, which the rest of the scene need not share.
class FineMeshes {
 public:
  static constexpr size_t kMost = 16384;

  struct Entry {
    auto operator<=>(const Entry&) const = default;

    double tolerance;
    AssetKey prototype;
    std::array<double, 3> translation;
  };

  void add(const Entry& entry);
  const std::set<Entry>& entries() const { return entries_; }
  // None that was left out has a tolerance under this.
  double limit() const;

  void write(SectionWriter& writer) const;
  void add(SectionReader& reader);

 private:
  std::set<Entry> entries_;
};

// Where a mesh is baked.
struct MeshSpace {
  AssetKey key = 0;  // Of a prototype, or zero for the world.
  Vec3d origin;      // What it is rounded about.
  // It goes into the prototype of an anchor, and not into the world or the prototype that its
  // source gave, which is `parent`.
  bool is_anchored = false;
  AssetKey parent = 0;
};

// Whether a mesh of a prototype is away from that prototype's zero, so that it may be anchored. One
// that is not can be rounded as soon as it is read.
inline bool is_outlying(Vec3d translation) {
  return translation != Vec3d{} && is_in_range(translation);
}

// Some of the triangles that go to one anchor.
struct AnchoredTally {
  void add(const std::array<Vec3d, 3>& corners, bool emits, const MeshSpace& space);
  void add(const PlacedMesh& mesh, const MeshSpace& space);
  void add(const AnchoredTally& other);

  uint64_t given = 0;
  uint64_t emissive_given = 0;
  // These three leave out the triangles that collapse.
  uint64_t triangles = 0;
  uint64_t emissive_triangles = 0;
  uint64_t bricks = 0;  // Among `triangles`.
  Box bounds;
};

}  // namespace ferry
