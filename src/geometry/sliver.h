#pragma once

#include "geometry/triangle.h"

// A *sliver* is a triangle that fills very little of its own box, such as a long wire at a slant.
// Its hits lie in a row of small boxes along it, its *pieces*, so a tree need keep only those. That
// holds by itself for any distance that doubles can find well. For the others it is a fourth step
// of the exact hit (triangle.h). See journal/slivers.md.
namespace ferry {

// Each lies within the own box.
using SliverPieces = std::array<Box, 32>;

bool is_sliver(const Corners& corners);
SliverPieces pieces_of_sliver(const Corners& corners);

// A box that holds all that a tree must keep of the triangle within `part` of its own box. It is
// empty if there is nothing.
Box needed_of(const Corners& corners, const Box& part);

// Step 4, for the positive distance of step 3. On a sliver that moves to the nearest place where
// the ray is in a piece, or becomes zero if there is none.
float distance_in_pieces(const SlabRay& ray, const Corners& corners, float distance);

// Step 4 changes nothing unless step 3 has clamped the distance, or this holds. `size` is the
// triangle's greatest extent, and `reach` that of the way from the ray's start to a corner. `rate`
// is the ray's direction, whose greatest part is `speed`, times the cross product of two edges.
template <typename T>
auto is_nearly_edge_on(T rate, T speed, T size, T reach) {
  return abs(rate) <= speed * size * (reach + size) * 0x1p-34;
}

}  // namespace ferry
