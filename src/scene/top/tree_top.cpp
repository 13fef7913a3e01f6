#include "scene/top/tree_top.h"

#include <map>

#include "geometry/collapse.h"
#include "scene/top/branches.h"

namespace ferry {
namespace {

constexpr size_t kMostMembers = UINT16_MAX - TreeLink::kFirstMember;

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

}  // namespace

TreeTop::TreeTop(const SceneMap& map, std::span<const Choice> choices) {
  std::vector<bool> is_chosen(map.region_count());
  std::map<uint32_t, std::vector<Branch>> branches;
  for (const auto& [site, region, count] : choices) {
    if (members_.size() + RegionTrees::kCount > kMostMembers) break;
    is_chosen[site] = true;
    open_branches(*region, TreeLink::kFirstMember + static_cast<int32_t>(members_.size()), count,
                  branches[map.tree_of_region(site)]);
    for (const uint32_t tree : Bits(RegionTrees::mask(*region))) members_.push_back({site, tree});
  }
  for (uint32_t tree = 0; tree < map.trees().size(); ++tree) roots_.push_back(root_of(map, tree));
  for (auto& [tree, own] : branches) {
    add_others(map, map.trees()[tree], is_chosen, own);
    roots_[tree] = add_tree(std::move(own));
  }
  nodes_.shrink_to_fit();
}

TreeLink TreeTop::add_tree(std::vector<Branch> branches) {
  if (branches.empty()) return {};
  std::vector<Box> boxes;
  boxes.reserve(branches.size());
  for (const Branch& branch : branches) boxes.push_back(branch.box);
  const BinaryTree tree = BinaryTree::build(boxes, 1, Heuristic::kUneven);
  const Collapse collapse(tree);

  const auto link_to = [first = nodes_.size()](size_t place) {
    return TreeLink{BvhLink::to(static_cast<uint32_t>(first + place), 0), TreeLink::kTop};
  };
  // The binary node of each wide one, breadth first, so that the hottest lie together.
  std::vector<uint32_t> sources = {0};
  for (size_t next = 0; next < sources.size(); ++next) {
    TopNode& node = nodes_.emplace_back();
    int lane = 0;
    for (const uint32_t index : collapse.children_of(sources[next])) {
      const BinaryTree::Node& child = tree.nodes[index];
      if (child.is_leaf()) {
        node.set_child(lane++, branches[tree.order[child.first_item]]);
      } else {
        node.set_child(lane++, {child.box, link_to(sources.size())});
        sources.push_back(index);
      }
    }
    node.set_orders();
  }
  return link_to(0);
}

}  // namespace ferry
