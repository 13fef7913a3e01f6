#pragma once

#include "geometry/binary_tree.h"

namespace ferry {

// Up to `limit` boxes of little area, such that each of the tree's `boxes` lies inside one. Every
// ray that enters one costs a visit to a region, and perhaps a hop. See journal/partition.md.
std::vector<Box> make_cover(const BinaryTree& tree, std::span<const Box> boxes, uint32_t limit);

}  // namespace ferry
