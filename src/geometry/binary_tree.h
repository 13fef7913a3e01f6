#pragma once

#include <span>
#include <vector>

#include "base/box.h"

namespace ferry {

// The first half of a BVH build: boxes split in two by the binned surface-area heuristic.
struct BinaryTree {
  struct Node {
    Box box;
    uint32_t first_item;  // Into `order`.
    uint32_t item_count;
    uint32_t left;  // The right child follows it. Zero in a leaf.

    bool is_leaf() const { return left == 0; }
  };

  // There must be at least one box. The depth stays under kMaxBvhDepth whatever the boxes are.
  static BinaryTree build(std::span<const Box> boxes, uint32_t leaf_items);

  std::vector<Node> nodes;  // The root is first, and children come after their parent.
  std::vector<uint32_t> order;
};

}  // namespace ferry
