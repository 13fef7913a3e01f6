#pragma once

#include <vector>

#include "geometry/binary_tree.h"
#include "geometry/bvh.h"

namespace ferry {

struct BvhOptions {
  // A leaf holds up to this many items, and costs the same however many it holds.
  uint32_t leaf_items = kMaxLeafItems;
  // How many boxes `Bvh::cover` may have.
  uint32_t cover_boxes = 0;
  // For the map, kUneven made the harbor 1.03 to 1.07 times as fast, and did nothing for the
  // kitchen. It is off because it tries four times as many planes. Choose it for boxes like a
  // map's. See journal/many-rays-at-once.md.
  Heuristic heuristic = Heuristic::kPlain;
};

struct Bvh {
  std::vector<BvhNode> nodes;   // Empty if there are no items.
  std::vector<uint32_t> order;  // The input index of each item, in the order of the leaves.
  std::vector<Box> cover;       // A few tight boxes; each item's box lies inside one of them.
};

// A binned surface-area build on one thread. The result depends on the boxes and their order alone,
// so that equal geometry gives equal blobs on any machine. Boxes must be finite and not empty.
Bvh build_bvh(std::span<const Box> boxes, const BvhOptions& options);

// A node that has these boxes, and no links yet. A lane with no child has an empty box.
using ChildBoxes = std::array<Box, BvhNode::kWidth>;
BvhNode node_around(const ChildBoxes& children);

// The second half of a build, for a tree that was made some other way.
Bvh finish_bvh(const BinaryTree& tree, std::span<const Box> boxes, uint32_t cover_boxes);

}  // namespace ferry
