#pragma once

#include <optional>

#include "base/sorted.h"
#include "base/system/reserved_array.h"
#include "geometry/ray_fit.h"
#include "scene/resident_region.h"
#include "scene/scene_map.h"
#include "scene/top/top_node.h"

namespace ferry {

// A better way into a scene than its map, for the regions that one machine's rays visit most. Those
// are each opened into a number of branches, and one tree is built over them all, and over the
// subtrees of the map that lead to other regions (partial re-braiding, Benthin, Woop, Wald and Afra
// 2017). The world and each hot prototype have a root of their own.
//
// A branch names a node or a leaf by its place in its region's blob. Only leaves that are so hot as
// to be branches themselves are also unpacked. So the top is small and keeps no region in memory,
// and it stays true whichever regions come and go. It never changes. See journal/one-tree.md.
class TreeTop {
 public:
  struct Choice {
    Site site;
    const ResidentRegion* region;
    uint32_t branches;  // More make a better tree, and take longer to build.
  };
  // One tree of a chosen region.
  struct Member {
    Site site;
    uint32_t tree;  // As RegionTrees numbers it.
  };

  // It leaves out the last choices if there are too many to number. The world's tree is fitted to
  // the rays.
  TreeTop(const SceneMap& map, std::span<const Choice> choices, size_t most_leaves,
          std::span<const RaySegment> rays = {});

  TreeLink root(uint32_t map_tree) const { return roots_[map_tree]; }
  // Null unless the top has all of that whole prototype.
  const TreeLink* root_of_prototype(AssetKey key) const {
    const Prototype* found = find_sorted<Prototype>(prototypes_, key, &Prototype::key);
    return found != nullptr ? &found->root : nullptr;
  }
  std::span<const TopLeaf> leaves() const { return leaves_; }
  std::span<const TopNode> nodes() const { return nodes_; }
  // Links number them from TreeLink::kFirstMember.
  std::span<const Member> members() const { return members_; }

 private:
  struct Prototype {
    AssetKey key;
    TreeLink root;
  };

  struct Draft;

  void settle(const Draft& draft);

  std::optional<Reservation> memory_;  // Of the nodes and the leaves.
  std::span<const TopNode> nodes_;
  std::span<const TopLeaf> leaves_;
  std::vector<Prototype> prototypes_;
  std::vector<Member> members_;
  std::vector<TreeLink> roots_;
};

// Where a ray starts in one of the map's own trees.
inline TreeLink root_of(const SceneMap& map, uint32_t map_tree) {
  const SceneMap::Tree& tree = map.trees()[map_tree];
  if (tree.node_count == 0) return {};
  return {BvhLink::to(tree.first_node, 0), TreeLink::kMap};
}

}  // namespace ferry
