#include "scene/merged/merged_tree.h"

#include <algorithm>

namespace ferry {

MergedTree::MergedTree(const SceneMap& map, std::shared_ptr<TreeArena> arena,
                       std::vector<Member> members)
    : map_(map),
      arena_(std::move(arena)),
      members_(std::move(members)),
      is_merged_(map.region_count()) {
  for (const Member& member : members_) is_merged_[member.region] = true;
}

std::shared_ptr<const MergedTree> MergedTree::build(const SceneMap& map,
                                                    std::shared_ptr<TreeArena> arena,
                                                    std::vector<Member> members) {
  std::shared_ptr<MergedTree> tree(new MergedTree(map, std::move(arena), std::move(members)));
  std::vector<std::vector<Branch>> branches(map.trees_.size());
  for (const auto& [region, expansion, count] : tree->members_)
    open_branches(*tree->arena_, expansion->roots(), count, branches[map.tree_of_region(region)]);
  for (size_t number = 0; number < map.trees_.size(); ++number) {
    if (!tree->add_root(map.trees_[number], std::move(branches[number]))) return nullptr;
  }
  return tree;
}

// `branches` are those of the merged regions of one of the map's trees.
bool MergedTree::add_root(const SceneMap::Tree& tree, std::vector<Branch> branches) {
  if (branches.empty() && tree.node_count > 0 && tree.prototype != 0) {
    roots_.push_back(MergedLink::to(MergedLink::kMapNode, tree.first_node));
    return true;
  }
  std::ranges::copy(unmerged_branches(tree), std::back_inserter(branches));
  std::optional<TreeTop> top = build_top(*arena_, std::move(branches));
  if (!top) return false;
  roots_.push_back(top->root);
  tops_.push_back(std::move(*top));
  return true;
}

// Returns the largest subtrees of the map that have no merged region in them.
std::vector<Branch> MergedTree::unmerged_branches(const SceneMap::Tree& tree) const {
  std::vector<Branch> branches;
  std::vector<bool> has_merged(tree.node_count);
  for (uint32_t index = tree.node_count; index-- > 0;) {
    const uint32_t place = tree.first_node + index;
    const BvhNode& node = map_.nodes_[place];
    const uint64_t unmerged = bits_where(node.lane_mask(), [&](int lane) {
      const uint32_t target = map_.targets_[place].of_lane[lane];
      if (target >= SceneMap::kToSite) return !has(target - SceneMap::kToSite);
      return !has_merged[target - tree.first_node];
    });
    has_merged[index] = unmerged != node.lane_mask();
    if (!has_merged[index] && index != 0) continue;
    const auto links = std::bit_cast<std::array<MergedLink, 8>>(links_of_map_node(place));
    for (const int lane : Bits(unmerged)) branches.push_back({node.box(lane), links[lane]});
  }
  return branches;
}

}  // namespace ferry
