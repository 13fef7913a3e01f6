#pragma once

#include "geometry/binary_tree.h"

namespace ferry {

// Returns up to `limit` boxes of small total area, such that each of the tree's `boxes` lies inside
// one. They stand for a region in the map, where every ray that enters one costs a visit and
// perhaps a hop. See journal/partition.md.
std::vector<Box> make_cover(const BinaryTree& tree, std::span<const Box> boxes, uint32_t limit);

}  // namespace ferry
