#pragma once

#include "scene/merged/expansion.h"
#include "scene/merged/tree_top.h"
#include "scene/scene_map.h"

namespace ferry {

// One tree over the whole scene, in which some regions are merged and the rest are only the boxes
// that the map has for them. A ray walks it with one stack and no itinerary. If the ray enters no
// box of an unmerged region before its hit, that hit is the one that RayCaster would find.
//
// The lower levels are the regions' expansions, and whole subtrees of the map. Only the top is
// built here: each expansion is opened into a number of branches, and a new tree is built over
// those (partial re-braiding, Benthin, Woop, Wald and Afra 2017). A prototype that was cut into
// regions has a top of its own. The tree never changes, and it keeps no region in memory. See
// journal/merged-tree.md.
class MergedTree {
 public:
  struct Member {
    uint32_t region;
    std::shared_ptr<const Expansion> expansion;
    uint32_t branches;  // More make a better tree, and take longer to build.
  };

  // Null if the arena has no room. The map must outlive the tree.
  static std::shared_ptr<const MergedTree> build(const SceneMap& map,
                                                 std::shared_ptr<TreeArena> arena,
                                                 std::vector<Member> members);

  const TreeArena& arena() const { return *arena_; }
  MergedLink root(uint32_t map_tree = SceneMap::kWorld) const { return roots_[map_tree]; }
  bool has(uint32_t region) const { return is_merged_[region]; }

  // It does not branch, and fetches the map's root for any other kind of link.
  void fetch_if_map_node(MergedLink link) const {
    const uint32_t node = link.index() & -uint32_t{link.kind() == MergedLink::kMapNode};
    prefetch_all<sizeof(BvhNode)>(map_.nodes_.data() + node);
    prefetch(map_.targets_.data() + node);
  }
  CrossedChildren cross_map_node(MergedLink link, const SlabRay& ray, float limit) const {
    CrossedChildren crossed = cross_children(map_.nodes_[link.index()], ray, limit);
    crossed.links = links_of_map_node(link.index());
    return crossed;
  }

 private:
  MergedTree(const SceneMap& map, std::shared_ptr<TreeArena> arena, std::vector<Member> members);

  __m256i links_of_map_node(uint32_t node) const;
  std::vector<Branch> unmerged_branches(const SceneMap::Tree& tree) const;
  bool add_root(const SceneMap::Tree& tree, std::vector<Branch> branches);

  const SceneMap& map_;
  const std::shared_ptr<TreeArena> arena_;
  const std::vector<Member> members_;
  std::vector<bool> is_merged_;    // For each region.
  std::vector<MergedLink> roots_;  // For each of the map's trees.
  std::vector<TreeTop> tops_;
};

// It takes every site for unmerged, which is right wherever a top leads into the map.
inline __m256i MergedTree::links_of_map_node(uint32_t node) const {
  static_assert(SceneMap::kToNode == 0 && SceneMap::kToSite == 1U << 31);
  const __m256i targets = load_words(map_.targets_[node].of_lane.data());
  const __m256i to_nodes =
      _mm256_slli_epi32(targets, MergedLink::kKindBits) | _mm256_set1_epi32(MergedLink::kMapNode);
  return _mm256_blendv_epi8(to_nodes, _mm256_set1_epi32(MergedLink::kUnmerged),
                            _mm256_srai_epi32(targets, 31));
}

}  // namespace ferry
