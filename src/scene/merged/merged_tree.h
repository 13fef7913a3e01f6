#pragma once

#include "scene/merged/expansion.h"
#include "scene/merged/tree_top.h"
#include "scene/scene_map.h"

namespace ferry {

// One tree over the whole scene, in which some regions are merged and the rest are only the boxes
// that the map has for them. A ray walks it with one stack and no itinerary. If the ray enters no
// box of an unmerged region before its hit, that hit is the one that RayCaster would find.
//
// The lower levels are the regions' expansions, and whole subtrees of the map. Only the top is built
// here: each expansion is opened into a number of branches, and a new tree is built over those
// (partial re-braiding, Benthin, Woop, Wald and Afra 2017). A prototype that was cut into regions
// has a top of its own. The tree never changes, and it keeps no region in memory.
// See journal/merged-tree.md.
class MergedTree {
 public:
  struct Member {
    uint32_t region;
    std::shared_ptr<const Expansion> expansion;
    uint32_t branches;  // More make a better tree, and take longer to build.
  };

  // Where a ray goes on from an instance of a prototype that was cut into regions.
  struct PlacedRoot {
    const Instance& instance;
    Site first_site;
    MergedLink root;
  };

  // Null if the arena has no room. The map must outlive the tree.
  static std::shared_ptr<const MergedTree> build(const SceneMap& map,
                                                 std::shared_ptr<TreeArena> arena,
                                                 std::vector<Member> members);

  const TreeArena& arena() const { return *arena_; }
  MergedLink root() const { return roots_[0]; }
  bool has(uint32_t region) const { return places_[region] != kNotMerged; }
  // What to add to an instance's first site, for a merged region of its prototype.
  uint32_t place_in_prototype(uint32_t region) const { return places_[region]; }

  PlacedRoot map_instance(MergedLink link) const {
    const SceneMap::PlacedTree& placed = map_.instances_[link.index()];
    return {placed.instance, placed.first_site, roots_[placed.tree]};
  }
  void fetch_map_node(MergedLink link) const {
    prefetch_all<sizeof(BvhNode)>(&map_.nodes_[link.index()]);
    prefetch(&map_.targets_[link.index()]);
  }
  CrossedChildren cross_map_node(MergedLink link, const SlabRay& ray, float limit) const {
    CrossedChildren crossed = cross_children(map_.nodes_[link.index()], ray, limit);
    crossed.links = links_of_map_node(link.index());
    return crossed;
  }

 private:
  static constexpr uint32_t kNotMerged = ~0U;

  MergedTree(const SceneMap& map, std::shared_ptr<TreeArena> arena, std::vector<Member> members);

  __m256i links_of_map_node(uint32_t node) const;
  uint32_t region_at(const SceneMap::Tree& tree, uint32_t target) const;
  std::vector<Branch> unmerged_branches(const SceneMap::Tree& tree) const;
  bool add_root(const SceneMap::Tree& tree, std::vector<Branch> branches);

  const SceneMap& map_;
  const std::shared_ptr<TreeArena> arena_;
  const std::vector<Member> members_;
  std::vector<uint32_t> places_;   // For each region.
  std::vector<MergedLink> roots_;  // For each of the map's trees.
  std::vector<TreeTop> tops_;
};

// It takes every site for unmerged, which is right wherever a top leads into the map.
inline __m256i MergedTree::links_of_map_node(uint32_t node) const {
  static_assert(SceneMap::kToNode == 0 && SceneMap::kToInstance == 1U << 29 &&
                SceneMap::kToSite == 1U << 31);
  static_assert(MergedLink::kMapInstance == MergedLink::kMapNode - 1);
  const __m256i targets = load_words(map_.targets_[node].of_lane.data());
  const __m256i kinds =
      _mm256_sub_epi32(_mm256_set1_epi32(MergedLink::kMapNode), _mm256_srli_epi32(targets, 29));
  return _mm256_blendv_epi8(_mm256_slli_epi32(targets, MergedLink::kKindBits) | kinds,
                            _mm256_set1_epi32(MergedLink::kUnmerged),
                            _mm256_srai_epi32(targets, 31));
}

}  // namespace ferry
