#include "geometry/collapse.h"

namespace ferry {

// Only the parent needs the costs, so they are not kept. The depth is under kMaxBvhDepth.
Collapse::Costs Collapse::plan(size_t index) {
  const BinaryTree::Node& node = tree_.nodes[index];
  Costs costs{};
  if (node.is_leaf()) return costs;
  const Costs left = plan(node.left);
  const Costs right = plan(node.left + 1);
  Plan& left_lanes = plans_[plan_of(index)];
  for (int lanes = 2; lanes <= kWidth; ++lanes) {
    for (int on_left = 1; on_left < lanes; ++on_left) {
      const float cost = left[on_left] + right[lanes - on_left];
      if (on_left > 1 && cost >= costs[lanes]) continue;
      costs[lanes] = cost;
      left_lanes[lanes] = static_cast<uint8_t>(on_left);
    }
  }
  costs[1] = costs[kWidth] + (rays_.empty() ? node.box.half_area() : rays_[index]);
  for (int lanes = 2; lanes < kWidth; ++lanes) {
    if (costs[lanes] <= costs[1]) continue;
    costs[lanes] = costs[1];
    left_lanes[lanes] = 0;
  }
  return costs;
}

void Collapse::add_children(uint32_t index, int lanes, Children& children) const {
  const int on_left = plans_[plan_of(index)][lanes];
  if (on_left == 0) {
    children.nodes[children.count++] = index;
    return;
  }
  add_children(tree_.nodes[index].left, on_left, children);
  add_children(tree_.nodes[index].left + 1, lanes - on_left, children);
}

}  // namespace ferry
