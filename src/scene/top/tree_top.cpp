#include "scene/top/tree_top.h"

#include <map>

#include "geometry/collapse.h"
#include "scene/top/branches.h"

namespace ferry {
namespace {

constexpr size_t kMostMembers = UINT16_MAX - TreeLink::kFirstMember;
// An instance that is a branch pays for unpacking this much of its prototype.
constexpr size_t kPrototypeBytesPerBranch = 4096;

// Adds the largest subtrees of one of the map's trees that have no chosen region in them.
void add_others(const SceneMap& map, const SceneMap::Tree& tree, const std::vector<bool>& is_chosen,
                std::vector<Branch>& branches) {
  std::vector<bool> has_chosen(tree.node_count);
  for (uint32_t index = tree.node_count; index-- > 0;) {
    const uint32_t place = tree.first_node + index;
    const BvhNode& node = map.nodes()[place];
    const uint64_t others = bits_where(node.lane_mask(), [&](int lane) {
      const BvhLink link = map.link(place, lane);
      return link.is_leaf() ? !is_chosen[link.index()]
                            : !has_chosen[link.index() - tree.first_node];
    });
    has_chosen[index] = others != node.lane_mask();
    if (!has_chosen[index] && index != 0) continue;
    for (const int lane : Bits(others)) {
      const Box box = in_range(node.box(lane));
      if (!box.empty()) branches.push_back({box, {map.link(place, lane), TreeLink::kMap}});
    }
  }
}

// A whole prototype, and how many branches are instances of it. All branches are about equally hot.
struct Placed {
  const Companion* prototype = nullptr;
  size_t branches = 0;
};

void count_instances(const ResidentRegion& region, int32_t list, std::span<const Branch> branches,
                     std::map<AssetKey, Placed>& placed) {
  for (const Branch& branch : branches) {
    if (branch.to.tree != list || !branch.to.link.is_leaf()) continue;
    const AssetKey key = region.geometry().instances[branch.to.link.index()].prototype;
    ++placed.try_emplace(key, Placed{region.find(key)}).first->second.branches;
  }
}

// Those that have only triangles, and are hot enough to repay unpacking them all. The best is
// first.
std::vector<Placed> worth_unpacking(const std::map<AssetKey, Placed>& placed) {
  const auto bytes_a_branch = [](const Placed& each) {
    return each.prototype->prototype()->triangle_words.size_bytes() / each.branches;
  };
  std::vector<Placed> chosen;
  for (const auto& [key, each] : placed) {
    if (each.prototype->trees() == 1U << RegionTrees::kTriangles &&
        bytes_a_branch(each) <= kPrototypeBytesPerBranch) {
      chosen.push_back(each);
    }
  }
  std::ranges::stable_sort(chosen, {}, bytes_a_branch);
  return chosen;
}

}  // namespace

// The nodes and the leaves, while they grow.
struct TreeTop::Draft {
  void unpack_leaves(const Region& region, int32_t tree, std::span<Branch> branches, size_t most);
  TreeLink add_tree(std::vector<Branch> branches, std::span<const RaySegment> rays);

  std::vector<TopNode> nodes;
  std::vector<TopLeaf> leaves;
};

TreeTop::TreeTop(const SceneMap& map, std::span<const Choice> choices, size_t most_leaves,
                 std::span<const RaySegment> rays) {
  Draft draft;
  std::vector<bool> is_chosen(map.region_count());
  std::map<uint32_t, std::vector<Branch>> branches;
  std::map<AssetKey, Placed> placed;
  for (const auto& [site, region, count] : choices) {
    if (members_.size() + RegionTrees::kCount > kMostMembers) break;
    is_chosen[site] = true;
    std::vector<Branch>& all = branches[map.tree_of_region(site)];
    const size_t first = all.size();
    int32_t number = TreeLink::kFirstMember + static_cast<int32_t>(members_.size());
    open_branches(region->geometry(), number, count, all);
    const std::span<Branch> own = std::span(all).subspan(first);
    for (const uint32_t tree : Bits(region->trees())) {
      if (tree == RegionTrees::kTriangles)
        draft.unpack_leaves(region->geometry(), number, own, most_leaves / 2);
      if (tree == RegionTrees::kWholeInstances) count_instances(*region, number, own, placed);
      members_.push_back({site, tree});
      ++number;
    }
  }
  for (const Placed& each : worth_unpacking(placed)) {
    const Region& prototype = *each.prototype->prototype();
    if (draft.leaves.size() + prototype.triangle_nodes.size() * BvhNode::kWidth > most_leaves)
      continue;
    std::vector<Branch> own;
    open_branches(prototype, TreeLink::kNowhere, UINT32_MAX, own);
    draft.unpack_leaves(prototype, TreeLink::kNowhere, own, SIZE_MAX);
    prototypes_.push_back({each.prototype->key(), draft.add_tree(std::move(own), {})});
  }
  std::ranges::sort(prototypes_, {}, &Prototype::key);
  for (uint32_t tree = 0; tree < map.trees().size(); ++tree) roots_.push_back(root_of(map, tree));
  for (auto& [tree, own] : branches) {
    add_others(map, map.trees()[tree], is_chosen, own);
    roots_[tree] = draft.add_tree(std::move(own), tree == SceneMap::kWorld ? rays : rays.first(0));
  }
  if (!draft.nodes.empty()) settle(draft);
}

// A large top takes thousands of small pages, and a ray would miss the TLB at most of its steps.
void TreeTop::settle(const Draft& draft) {
  memory_.emplace(std::span(draft.nodes).size_bytes() + std::span(draft.leaves).size_bytes());
  auto* const nodes = static_cast<TopNode*>(memory_->start());
  auto* const leaves = reinterpret_cast<TopLeaf*>(
      std::uninitialized_copy(draft.nodes.begin(), draft.nodes.end(), nodes));
  std::uninitialized_copy(draft.leaves.begin(), draft.leaves.end(), leaves);
  nodes_ = {nodes, draft.nodes.size()};
  leaves_ = {leaves, draft.leaves.size()};
}

// The parts of a leaf that was split come one after another, and share its copy.
void TreeTop::Draft::unpack_leaves(const Region& region, int32_t tree, std::span<Branch> branches,
                                   size_t most) {
  BvhLink last{};
  for (auto& [box, to] : branches) {
    if (to.tree != tree || !to.link.is_leaf()) continue;
    if (to.link.bits != last.bits) {
      if (leaves.size() >= most) return;
      leaves.push_back(TopLeaf::of(to, &region.triangle_words[to.link.index()]));
      last = to.link;
    }
    to = {BvhLink::to(static_cast<uint32_t>(leaves.size() - 1), last.count()), TreeLink::kTop};
  }
}

TreeLink TreeTop::Draft::add_tree(std::vector<Branch> branches, std::span<const RaySegment> rays) {
  if (branches.empty()) return {};
  std::vector<Box> boxes;
  boxes.reserve(branches.size());
  for (const Branch& branch : branches) boxes.push_back(branch.box);
  BinaryTree tree = BinaryTree::build(boxes, 1, Heuristic::kUneven);
  const Collapse collapse(tree, fit_to_rays(tree, rays));

  // Siblings lie side by side, and a small subtree in one page of memory.
  std::vector<std::pair<size_t, uint32_t>> pending;  // Wide node, binary node.
  const auto add_node = [&](uint32_t source) {
    pending.emplace_back(nodes.size(), source);
    nodes.emplace_back();
    return TreeLink{BvhLink::to(static_cast<uint32_t>(nodes.size() - 1), 0), TreeLink::kTop};
  };
  const TreeLink root = add_node(0);
  while (!pending.empty()) {
    const auto [place, source] = pending.back();
    pending.pop_back();
    TopNode node;
    int lane = 0;
    for (const uint32_t index : collapse.children_of(source)) {
      const BinaryTree::Node& child = tree.nodes[index];
      node.set_child(lane++, child.is_leaf() ? branches[tree.order[child.first_item]]
                                             : Branch{child.box, add_node(index)});
    }
    node.set_orders();
    nodes[place] = node;
  }
  return root;
}

}  // namespace ferry
