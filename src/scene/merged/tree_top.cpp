#include "scene/merged/tree_top.h"

#include <algorithm>
#include <queue>

#include "geometry/collapse.h"

namespace ferry {
namespace {

// A leaf is split where the parts have under this share of its area.
constexpr float kWorthSplitting = 0.6f;

// A top is stored in small blocks, so that it fits in the holes that evicted regions leave.
constexpr size_t kNodesInBlock = 64;

// Large primitives that share a leaf with small ones make most of its box empty.
void split_leaf(const MergedLeaf& leaf, const Branch& whole, std::vector<Branch>& parts) {
  if (leaf.kind != Primitives::kNumber<Triangles>) return parts.push_back(whole);
  std::vector<Box> boxes;
  for (uint32_t lane = 0; lane < leaf.count; ++lane) {
    const Box box =
        intersection(whole.box, Triangles::box(Triangles::shape(leaf.lanes<Triangles>(), lane)));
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
      parts.push_back({node.box, whole.link});
    }
  }
}

// A damaged blob may have any numbers in it, and a build needs finite ones.
Box in_range(const Box& box) {
  const Vec3f far = Vec3f{1, 1, 1} * (4 * kMaxCoordinate);
  return intersection(box, {-far, far});
}

}  // namespace

void open_branches(const TreeArena& arena, std::span<const Branch> roots, uint32_t count,
                   std::vector<Branch>& opened) {
  struct Pending {
    float area;
    Branch branch;

    bool operator<(const Pending& other) const { return area < other.area; }
  };
  std::priority_queue<Pending> pending;
  const auto add = [&](const Branch& branch) {
    const Box box = in_range(branch.box);
    if (!box.empty()) pending.push({box.half_area(), {box, branch.link}});
  };
  std::ranges::for_each(roots, add);
  const size_t end = opened.size() + count;
  while (!pending.empty()) {
    const Branch largest = pending.top().branch;
    pending.pop();
    const bool wants_more = opened.size() + pending.size() + 1 < end;
    if (wants_more && largest.link.kind() == MergedLink::kNode) {
      const MergedNode& node = arena.at<MergedNode>(largest.link);
      for (int lane = 0; lane < MergedNode::kWidth; ++lane) add(node.child(lane));
    } else if (wants_more && largest.link.kind() == MergedLink::kLeaf) {
      split_leaf(arena.at<MergedLeaf>(largest.link), largest, opened);
    } else {
      opened.push_back(largest);
    }
  }
}

std::optional<TreeTop> build_top(TreeArena& arena, std::vector<Branch> branches) {
  std::erase_if(branches, [](const Branch& branch) { return in_range(branch.box).empty(); });
  if (branches.empty()) branches.push_back({{{}, {}}, MergedLink::to(MergedLink::kUnmerged)});
  std::vector<Box> boxes;
  boxes.reserve(branches.size());
  for (const Branch& branch : branches) boxes.push_back(in_range(branch.box));
  const BinaryTree tree = BinaryTree::build(boxes, 1, Heuristic::kUneven);
  const Collapse collapse(tree);

  // The binary node of each wide one, breadth first, so that the hottest lie together.
  std::vector<uint32_t> sources = {0};
  for (size_t next = 0; next < sources.size(); ++next) {
    for (const uint32_t child : collapse.children_of(sources[next])) {
      if (!tree.nodes[child].is_leaf()) sources.push_back(child);
    }
  }
  TreeTop top;
  std::vector<MergedLink> links;
  while (links.size() < sources.size()) {
    const size_t count = min(sources.size() - links.size(), kNodesInBlock);
    std::optional<TreeArena::Block> block =
        arena.allocate(count * sizeof(MergedNode), TreeArena::Reserve::kUse);
    if (!block) return std::nullopt;
    for (size_t i = 0; i < count; ++i) links.push_back(block->take<MergedNode>());
    top.blocks.push_back(std::move(*block));
  }
  top.root = links[0];
  size_t linked = 1;
  for (size_t place = 0; place < sources.size(); ++place) {
    MergedNode& node = arena.at<MergedNode>(links[place]);
    node.clear();
    int lane = 0;
    for (const uint32_t index : collapse.children_of(sources[place])) {
      const BinaryTree::Node& child = tree.nodes[index];
      node.set_child(lane++,
                     {child.box, child.is_leaf() ? branches[tree.order[child.first_item]].link
                                                 : links[linked++]});
    }
    node.set_orders();
  }
  return top;
}

}  // namespace ferry
