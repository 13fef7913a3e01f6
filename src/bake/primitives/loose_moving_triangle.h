#pragma once

#include "bake/primitives/loose_triangle.h"
#include "geometry/moving_bvh.h"

// One span of a triangle that deforms, as the baker sees it. The functions are as a
// LooseTriangle's.
namespace ferry {

template <typename Real>
struct BasicLooseMovingTriangle {
  using Unrounded = BasicLooseMovingTriangle<double>;

  std::array<Vec3<Real>, 3> corners;  // As the span begins.
  // Once it is rounded, these are the corners as the span ends. Until then they are about
  // `corners`.
  Corners ends;
  std::array<std::array<uint32_t, 3>, 2> normals;
  std::array<std::array<Vec2f, 3>, 2> uvs;
  TimeSpan span;  // It does not move if the triangle has collapsed.
  uint32_t index;
  uint32_t material;
  std::array<uint32_t, sizeof(Real) / sizeof(uint32_t)> unused;
  uint64_t mesh;  // Less the span's number, it is the same for all spans.
};

using LooseMovingTriangle = BasicLooseMovingTriangle<float>;
using UnroundedMovingTriangle = LooseMovingTriangle::Unrounded;
static_assert(sizeof(LooseMovingTriangle) == 168 && sizeof(UnroundedMovingTriangle) == 208);

inline uint64_t hash_of_shape(const UnroundedMovingTriangle& triangle) {
  return hash_bytes(
      bytes_of(std::span(&triangle, 1)).first(offsetof(UnroundedMovingTriangle, index)));
}
std::array<Vec3d, 3> outline_of(const UnroundedMovingTriangle& triangle);
inline ByteView used_bytes_of(const LooseMovingTriangle& triangle) {
  return bytes_of(std::span(&triangle, 1));
}
LooseMovingTriangle rounded(const UnroundedMovingTriangle& triangle, Vec3d origin);
inline bool is_collapsed(const LooseMovingTriangle& triangle) { return !triangle.span.moves(); }
Box box_of(const LooseMovingTriangle& triangle);

void store(std::span<const LooseMovingTriangle* const> triangles, RegionDraft& draft);
// Only a kind that needs more than `build_bvh` has this. It follows `store`.
Bvh tree_of(std::type_identity<LooseMovingTriangle>, std::span<const Box> boxes,
            const BvhOptions& options, RegionDraft& draft);
void arrange(std::type_identity<LooseMovingTriangle>, Bvh tree, RegionDraft& draft);

void write_chunk(std::span<const LooseMovingTriangle> triangles, Numbering<uint64_t>& materials,
                 SectionWriter& writer);
void read_chunk(SectionReader& reader, std::vector<LooseMovingTriangle>& triangles);

}  // namespace ferry
