#include "geometry/bvh_builder.h"

#include <algorithm>

#include "base/error.h"
#include "geometry/collapse.h"
#include "geometry/cover.h"

namespace ferry {
namespace {

BvhNode empty_node(const Box& box) {
  BvhNode node{};
  node.offset.fill(BvhNode::kNoChild);
  for (int axis = 0; axis < 3; ++axis) {
    const float rough = max(box.extent()[axis] / 255, 0x1p-100f);
    node.corner[axis] = box.lower[axis];
    node.step[axis] = std::bit_cast<float>(std::bit_cast<uint32_t>(rough) & 0x7f800000);
    while (node.plane(axis, 255) < box.upper[axis]) node.step[axis] *= 2;
  }
  return node;
}

// Checks each plane after decoding, as the ray will see it.
void set_child_box(BvhNode& node, int lane, const Box& box) {
  for (int axis = 0; axis < 3; ++axis) {
    const auto steps_to = [&](float plane) {
      return static_cast<int>(clamp((plane - node.corner[axis]) / node.step[axis], 0.0f, 255.0f));
    };
    int lower = steps_to(box.lower[axis]);
    int upper = steps_to(box.upper[axis]);
    while (node.plane(axis, lower) > box.lower[axis]) --lower;
    while (node.plane(axis, upper) < box.upper[axis]) ++upper;
    FERRY_ASSERT(lower >= 0 && upper <= 255);
    node.planes[axis][0][lane] = static_cast<uint8_t>(lower);
    node.planes[axis][1][lane] = static_cast<uint8_t>(upper);
  }
}

void add_wide_nodes(const BinaryTree& tree, Bvh& bvh) {
  const Collapse collapse(tree);
  bvh.nodes.resize(1);
  bvh.order.reserve(tree.order.size());
  std::vector<std::pair<size_t, uint32_t>> pending = {{0, 0}};  // Wide node, binary node.
  while (!pending.empty()) {
    const auto [place, source] = pending.back();
    pending.pop_back();
    BvhNode node = empty_node(tree.nodes[source].box);
    node.first_node = static_cast<uint32_t>(bvh.nodes.size());
    node.first_item = static_cast<uint32_t>(bvh.order.size());
    int lane = 0;
    for (const uint32_t index : collapse.children_of(source)) {
      const BinaryTree::Node& child = tree.nodes[index];
      set_child_box(node, lane, child.box);
      if (child.is_leaf()) {
        node.offset[lane] = static_cast<uint8_t>(bvh.order.size() - node.first_item);
        node.count[lane] = static_cast<uint8_t>(child.item_count);
        const auto items = tree.order.begin() + child.first_item;
        bvh.order.insert(bvh.order.end(), items, items + child.item_count);
      } else {
        node.offset[lane] = static_cast<uint8_t>(bvh.nodes.size() - node.first_node);
        pending.emplace_back(bvh.nodes.size(), index);
        bvh.nodes.emplace_back();
      }
      ++lane;
    }
    bvh.nodes[place] = node;
  }
}

}  // namespace

Bvh finish_bvh(const BinaryTree& tree, std::span<const Box> boxes, uint32_t cover_boxes) {
  Bvh bvh;
  add_wide_nodes(tree, bvh);
  bvh.cover = make_cover(tree, boxes, cover_boxes);
  return bvh;
}

Bvh build_bvh(std::span<const Box> boxes, const BvhOptions& options) {
  if (boxes.empty()) return {};
  return finish_bvh(BinaryTree::build(boxes, options.leaf_items, options.heuristic), boxes,
                    options.cover_boxes);
}

BvhNode node_around(const ChildBoxes& children) {
  Box all;
  for (const Box& box : children) all.add(box);
  BvhNode node = empty_node(all);
  for (int lane = 0; lane < BvhNode::kWidth; ++lane) {
    if (!children[lane].empty()) set_child_box(node, lane, children[lane]);
  }
  return node;
}

}  // namespace ferry
