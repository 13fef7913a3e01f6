#pragma once

#include <vector>

#include "scene/region_trees.h"
#include "scene/top/top_node.h"

namespace ferry {

// The part of a box that a scene can have. A damaged blob may hold any numbers, and a build needs
// finite ones.
Box in_range(const Box& box);

// Adds about `count` branches to `opened`, which between them hold all that the region does. The
// largest are opened first: a node into its children, and a leaf of triangles into tighter boxes of
// the same leaf. The region's trees that are not empty are numbered from `first_tree`.
void open_branches(const Region& region, int32_t first_tree, uint32_t count,
                   std::vector<Branch>& opened);

}  // namespace ferry
