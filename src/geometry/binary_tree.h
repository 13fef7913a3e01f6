#pragma once

#include <span>
#include <vector>

#include "base/math/box.h"

namespace ferry {

// How a build chooses its splits.
enum class Heuristic : uint8_t {
  kPlain,
  // For boxes of very different sizes that crowd into a small part of their bounds, as a map's do.
  // It tries four times as many planes, and charges each side the square root of its number of
  // leaves, which separates a few large boxes from many small ones sooner. See
  // journal/many-rays-at-once.md.
  kUneven,
};

// The first half of a BVH build: boxes split in two by the binned surface-area heuristic.
struct BinaryTree {
  struct Node {
    Box box;
    uint32_t first_item;  // An index into `order`.
    uint32_t item_count;
    uint32_t left;  // The right child follows it. Zero in a leaf.

    bool is_leaf() const { return left == 0; }
  };

  // There must be at least one box. The depth stays under kMaxBvhDepth whatever the boxes are.
  static BinaryTree build(std::span<const Box> boxes, uint32_t leaf_items,
                          Heuristic heuristic = Heuristic::kPlain);

  std::vector<Node> nodes;  // The root is first, and children come after their parent.
  std::vector<uint32_t> order;
};

}  // namespace ferry
