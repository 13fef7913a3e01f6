#pragma once

#include <vector>

#include "geometry/instance.h"
#include "geometry/triangle.h"

// The two things that the baker deals into regions.
namespace ferry {

// A triangle that needs nothing of its mesh, so that it can go to any region alone.
template <typename Real>
struct BasicLooseTriangle {
  std::array<Vec3<Real>, 3> corners;
  std::array<uint32_t, 3> normals;  // As in RegionVertex.
  std::array<Vec2f, 3> uvs;
  uint32_t index;
  uint32_t material;  // In the MaterialTable.
  uint64_t mesh;
};

using LooseTriangle = BasicLooseTriangle<float>;
// Before the scene's origin is known.
using UnroundedTriangle = BasicLooseTriangle<double>;

inline LooseTriangle rounded(const UnroundedTriangle& triangle, Vec3d origin) {
  const auto corner = [&](int i) { return to_float(triangle.corners[i] - origin); };
  return {{corner(0), corner(1), corner(2)},
          triangle.normals,
          triangle.uvs,
          triangle.index,
          triangle.material,
          triangle.mesh};
}

// No ray passes the edge test of a triangle with two equal corners, so it can be left out. That is
// not true of three corners in a line, which may be what closes a T-junction.
inline bool is_collapsed(const LooseTriangle& triangle) {
  const Corners& p = triangle.corners;
  return p[0] == p[1] || p[1] == p[2] || p[2] == p[0];
}

inline Box box_of(const LooseTriangle& triangle) { return own_box(triangle.corners); }
inline Box box_of(const Instance& instance) { return instance.bounds; }

// A place in one fixed shuffle of all items. It hides the order in which they arrived, and the
// lowest ranks in any cell are a fair sample of it.
inline uint64_t rank_of(const LooseTriangle& triangle) {
  return hash_of(triangle_id(0, triangle.mesh, triangle.index));
}
inline uint64_t rank_of(const Instance& instance) { return hash_of(instance.id, 0); }

struct Items {
  std::vector<LooseTriangle> triangles;
  std::vector<Instance> instances;

  size_t size() const { return triangles.size() + instances.size(); }
};

}  // namespace ferry
