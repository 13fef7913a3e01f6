#include "geometry/cover.h"

#include <algorithm>

namespace ferry {
namespace {

// How many parts there are to choose from, for each box of the result.
constexpr uint32_t kPartsPerBox = 4;

// Opens the largest node until there are `limit`, or only leaves.
std::vector<uint32_t> open_largest(const BinaryTree& tree, uint32_t limit) {
  const auto openable_area = [&](uint32_t index) {
    return tree.nodes[index].is_leaf() ? -1 : tree.nodes[index].box.half_area();
  };
  std::vector<uint32_t> front = {0};
  while (front.size() < limit) {
    uint32_t& largest = *std::ranges::max_element(front, {}, openable_area);
    if (tree.nodes[largest].is_leaf()) break;
    const uint32_t left = tree.nodes[largest].left;
    largest = left;
    front.push_back(left + 1);
  }
  return front;
}

// A leaf is taken apart, because one that holds a floor and a wall spans the room.
std::vector<Box> top_parts(const BinaryTree& tree, std::span<const Box> boxes, uint32_t nodes) {
  std::vector<Box> parts;
  for (const uint32_t index : open_largest(tree, nodes)) {
    const BinaryTree::Node& node = tree.nodes[index];
    if (!node.is_leaf()) {
      parts.push_back(node.box);
      continue;
    }
    for (const uint32_t item : std::span(tree.order).subspan(node.first_item, node.item_count)) {
      parts.push_back(boxes[item]);
    }
  }
  return parts;
}

}  // namespace

std::vector<Box> make_cover(const BinaryTree& tree, std::span<const Box> boxes, uint32_t limit) {
  if (limit == 0) return {};
  const std::vector<Box> parts = top_parts(tree, boxes, kPartsPerBox * limit);
  return top_parts(BinaryTree::build(parts, 1), parts, limit);
}

}  // namespace ferry
