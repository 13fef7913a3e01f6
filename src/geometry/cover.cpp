#include "geometry/cover.h"

#include <algorithm>
#include <utility>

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

float cost_of_merging(const Box& a, const Box& b) {
  Box both = a;
  both.add(b);
  return both.half_area() - a.half_area() - b.half_area();
}

// Merges the pair that adds the least area, until there are `limit`.
std::vector<Box> merge_cheapest(std::vector<Box> parts, uint32_t limit) {
  struct Partner {
    float cost = kInfinity;
    size_t index = 0;
  };
  const auto best_partner = [&](size_t part) {
    Partner best;
    for (size_t other = 0; other < parts.size(); ++other) {
      if (other == part || parts[other].empty()) continue;
      const float cost = cost_of_merging(parts[part], parts[other]);
      if (cost < best.cost) best = {cost, other};
    }
    return best;
  };
  std::vector<Partner> partners(parts.size());
  for (size_t part = 0; part < parts.size(); ++part) partners[part] = best_partner(part);

  for (size_t count = parts.size(); count > limit; --count) {
    const auto kept = static_cast<size_t>(std::ranges::min_element(partners, {}, &Partner::cost) -
                                          partners.begin());
    const size_t gone = partners[kept].index;
    parts[kept].add(std::exchange(parts[gone], {}));
    partners[gone] = {};
    for (size_t part = 0; part < parts.size(); ++part) {
      const bool is_stale = partners[part].index == kept || partners[part].index == gone;
      if (is_stale && !parts[part].empty()) partners[part] = best_partner(part);
    }
  }
  std::erase_if(parts, [](const Box& box) { return box.empty(); });
  return parts;
}

}  // namespace

std::vector<Box> make_cover(const BinaryTree& tree, std::span<const Box> boxes, uint32_t limit) {
  if (limit == 0) return {};
  const std::vector<Box> parts = top_parts(tree, boxes, kPartsPerBox * limit);
  return merge_cheapest(top_parts(BinaryTree::build(parts, 1), parts, kPartsPerBox * limit), limit);
}

}  // namespace ferry
