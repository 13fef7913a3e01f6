#pragma once

#include <vector>

#include "bake/numbering.h"
#include "base/sections.h"
#include "geometry/bvh_builder.h"
#include "geometry/triangle.h"

// Triangles as the baker sees them. Every kind in LoosePrimitives (items.h) has these functions.
namespace ferry {

class RegionDraft;

// A triangle that needs nothing of its mesh, so that it can go to any region alone.
template <typename Real>
struct BasicLooseTriangle {
  using Unrounded = BasicLooseTriangle<double>;  // Before the scene's origin is known.

  std::array<Vec3<Real>, 3> corners;
  std::array<uint32_t, 3> normals;  // As in RegionVertex.
  std::array<Vec2f, 3> uvs;
  uint32_t index;
  uint32_t material;  // In the MaterialTable.
  uint64_t mesh;
  // Zeros unless its material reads them. They come last, so that they can be left off.
  std::array<Vec2f, 3> second_uvs;

  bool has_second_uvs() const {
    return std::bit_cast<std::array<uint64_t, 3>>(second_uvs) != std::array<uint64_t, 3>{};
  }
};

using LooseTriangle = BasicLooseTriangle<float>;
using UnroundedTriangle = LooseTriangle::Unrounded;

// The bytes of its corners, normals and first texture coordinates.
inline ByteView shape_of(const UnroundedTriangle& triangle) {
  return bytes_of(std::span(&triangle, 1)).first(offsetof(UnroundedTriangle, index));
}
// Of all but its name and its material.
inline uint64_t hash_of_shape(const UnroundedTriangle& triangle) {
  return hash_bytes(shape_of(triangle), hash_bytes(bytes_of<Vec2f>(triangle.second_uvs)));
}

// Three points that stand for it in a survey. Once they are rounded, their own box must hold its
// box, and two of them may be equal only if it collapses.
inline const std::array<Vec3d, 3>& outline_of(const UnroundedTriangle& triangle) {
  return triangle.corners;
}

// All its bytes, less those of a second set of coordinates that it does not have.
inline ByteView used_bytes_of(const LooseTriangle& triangle) {
  return bytes_of(std::span(&triangle, 1))
      .first(triangle.has_second_uvs() ? sizeof(triangle) : offsetof(LooseTriangle, second_uvs));
}

inline LooseTriangle rounded(const UnroundedTriangle& triangle, Vec3d origin) {
  const auto corner = [&](int i) { return to_float(triangle.corners[i] - origin); };
  return {{corner(0), corner(1), corner(2)},
          triangle.normals,
          triangle.uvs,
          triangle.index,
          triangle.material,
          triangle.mesh,
          triangle.second_uvs};
}

// No ray passes the edge test of a triangle with two equal corners, so it can be left out. That is
// not true of three corners in a line, which may be what closes a T-junction.
inline bool is_collapsed(const LooseTriangle& triangle) {
  const Corners& p = triangle.corners;
  return p[0] == p[1] || p[1] == p[2] || p[2] == p[0];
}

inline Box box_of(const LooseTriangle& triangle) { return own_box(triangle.corners); }

// Adds them to a region, in this order.
void store(std::span<const LooseTriangle* const> triangles, RegionDraft& draft);
// Gives the region their tree, and stores them in the order of its leaves.
void arrange(std::type_identity<LooseTriangle>, Bvh tree, RegionDraft& draft);

// How they travel in a chunk (source_chunk.h), which numbers their materials afresh. Whatever the
// chunk holds, reading it throws BadInput or gives triangles that are safe to bake.
void write_chunk(std::span<const LooseTriangle> triangles, Numbering<uint64_t>& materials,
                 SectionWriter& writer);
void read_chunk(SectionReader& reader, std::vector<LooseTriangle>& triangles);

}  // namespace ferry
