#pragma once

#include "scene/region.h"

// Writes and checks the clusters that packed_triangle.h reads.
namespace ferry {

// Triangles before they are packed.
template <template <typename> typename Array>
struct IndexedTriangles {
  Array<RegionTriangle> triangles;
  Array<RegionVertex> vertices;
  // Each has one for every vertex; or none, and then they are all zero.
  Array<Vec2f> uvs;
  Array<Vec2f> second_uvs;
};

// Fills in `region.triangle_words`, and points the leaves of `region.triangle_nodes` to them. Until
// then those must lead to `source.triangles`, and the region must have its surfaces and materials.
void pack_triangles(const IndexedTriangles<ViewedArray>& source, RegionContents& region);

// Whether all that can be read of the triangles that the nodes lead to is within the region. The
// tree must be sound already.
bool has_sound_clusters(const RegionView& region);
// Whether a leaf of this sound region leads to the word with this number.
bool is_triangle_of(const RegionView& region, uint32_t word);

}  // namespace ferry
