#pragma once

#include <array>

#include "geometry/binary_tree.h"
#include "geometry/bvh.h"

namespace ferry {

// The second half of a BVH build. It chooses which binary nodes become wide ones, so that their
// total area, and with it the expected number that a ray visits, is least (Ylitie, Karras and Laine
// 2017).
class Collapse {
 public:
  static constexpr int kWidth = BvhNode::kWidth;

  // Binary nodes, from left to right.
  struct Children {
    const uint32_t* begin() const { return nodes.data(); }
    const uint32_t* end() const { return nodes.data() + count; }

    std::array<uint32_t, kWidth> nodes;
    size_t count = 0;
  };

  // The tree must outlive it. If it is known how many rays cross each node, that takes the place of
  // its area.
  explicit Collapse(const BinaryTree& tree, std::vector<float> rays = {})
      : tree_(tree), rays_(std::move(rays)), plans_(tree.nodes.size() / 2 + 1) {
    plan(0);
  }

  // The children of the wide node that this binary node becomes.
  Children children_of(uint32_t index) const {
    Children children;
    add_children(index, kWidth, children);
    return children;
  }

 private:
  // Both are indexed by how many lanes of its parent a subtree may fill.
  using Costs = std::array<float, kWidth + 1>;
  // How many of those lanes go to its left child. Zero means that it stays whole, in one lane.
  using Plan = std::array<uint8_t, kWidth + 1>;

  // Leaves share the first plan, which stays empty. Left children are the odd nodes.
  size_t plan_of(size_t index) const { return (tree_.nodes[index].left + 1) / 2; }
  Costs plan(size_t index);
  void add_children(uint32_t index, int lanes, Children& children) const;

  const BinaryTree& tree_;
  std::vector<float> rays_;
  std::vector<Plan> plans_;
};

}  // namespace ferry
