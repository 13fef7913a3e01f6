#include "scene/top/branches.h"

#include <queue>

#include "geometry/binary_tree.h"

namespace ferry {
namespace {

// A leaf is split where the parts have under this share of its area.
constexpr float kWorthSplitting = 0.6f;

// Large triangles that share a leaf with small ones make most of its box empty.
void split_leaf(const Region& region, const Branch& whole, std::vector<Branch>& parts) {
  const BvhLink leaf = whole.to.link;
  std::vector<Box> boxes;
  for (uint32_t lane = 0; lane < leaf.count(); ++lane) {
    const PackedTriangle triangle(&region.triangle_words[leaf.index() + lane]);
    const Box box = intersection(whole.box, own_box(triangle.corners()));
    if (!box.empty()) boxes.push_back(box);
  }
  if (boxes.empty()) return;
  const BinaryTree tree = BinaryTree::build(boxes, 1);
  std::array<float, 2 * kMaxLeafItems> areas;
  std::array<bool, 2 * kMaxLeafItems> is_split{};
  for (size_t index = tree.nodes.size(); index-- > 0;) {
    const BinaryTree::Node& node = tree.nodes[index];
    areas[index] = node.box.half_area();
    if (node.is_leaf()) continue;
    const float of_parts = areas[node.left] + areas[node.left + 1];
    is_split[index] = of_parts < kWorthSplitting * areas[index];
    if (is_split[index]) areas[index] = of_parts;
  }
  std::array<bool, 2 * kMaxLeafItems> is_reached = {true};
  for (size_t index = 0; index < tree.nodes.size(); ++index) {
    const BinaryTree::Node& node = tree.nodes[index];
    if (!is_reached[index]) continue;
    if (is_split[index]) {
      is_reached[node.left] = is_reached[node.left + 1] = true;
    } else {
      parts.push_back({node.box, whole.to});
    }
  }
}

}  // namespace

Box in_range(const Box& box) {
  const Vec3f far = Vec3f{1, 1, 1} * (4 * kMaxCoordinate);
  return intersection(box, {-far, far});
}

void open_branches(const Region& region, int32_t first_tree, uint32_t count,
                   std::vector<Branch>& opened) {
  struct Pending {
    float area;
    Branch branch;
    uint32_t tree;  // Among the region's.

    bool operator<(const Pending& other) const { return area < other.area; }
  };
  std::priority_queue<Pending> pending;
  const auto open = [&](const Branch& parent, uint32_t tree) {
    const BvhNode& node = RegionTrees::nodes(region, tree)[parent.to.link.index()];
    for (const int lane : node.lanes()) {
      const Box box = intersection(node.box(lane), parent.box);
      if (!box.empty())
        pending.push({box.half_area(), {box, {node.link(lane), parent.to.tree}}, tree});
    }
  };
  // The top has only swept boxes, so it leaves fast things to their own nodes.
  const auto is_slow = [&](uint32_t tree, uint32_t node) {
    const std::span<const NodeMotion> motions = RegionTrees::motions(region, tree);
    return motions.empty() || hardly_moves(RegionTrees::nodes(region, tree)[node], motions[node]);
  };
  for (const int tree : Bits(RegionTrees::mask(region))) {
    const BvhNode& node = RegionTrees::nodes(region, tree)[0];
    Branch root{{}, {.tree = first_tree++}};
    for (const int lane : node.lanes()) root.box.add(node.box(lane));
    root.box = in_range(root.box);
    if (is_slow(tree, 0)) {
      open(root, tree);
    } else if (!root.box.empty()) {
      opened.push_back(root);
    }
  }

  const size_t end = opened.size() + count;
  while (!pending.empty()) {
    const auto [area, largest, tree] = pending.top();
    pending.pop();
    const bool wants_more = opened.size() + pending.size() + 1 < end;
    if (wants_more && !largest.to.link.is_leaf() && is_slow(tree, largest.to.link.index())) {
      open(largest, tree);
    } else if (wants_more && tree == RegionTrees::kTriangles) {
      split_leaf(region, largest, opened);
    } else {
      opened.push_back(largest);
    }
  }
}

}  // namespace ferry
