#pragma once

#include "render/cast/ray_stack.h"
#include "scene/region_finder.h"
#include "scene/region_trees.h"
#include "scene/top/tree_top.h"

namespace ferry {

inline constexpr size_t kRaysAtOnce = 64;

// The kinds of step that a ray can take. The caster has a loop for each.
enum class Step : uint8_t {
  kTopNode,
  kNode,
  kTriangles,
  kMapNode,
  kSite,
  kListNode,  // Among cut instances.
  kMovingNode,
  kInstance,
  kEndOfSpace,
  kOtherLeaf,  // Of a kind that searches itself.
  kCurveTree,
  kCurveNode,
  kSegments,
  kMacrocell,
  kTurning,
  kTopLeaf,
  // These three only fetch the points that a leaf names. kTriangles, kSegments and kOtherLeaf
  // follow.
  kTriangleWords,
  kSegmentRefs,
  kOtherRecords,
  kCount,
};

// Where one tree lies in memory, and what a ray does there.
struct alignas(64) OpenTree {
  // Its nodes, or its leaves.
  struct Records {
    // Four prefetches, so far apart, reach all of the first `bytes` of a record.
    template <typename Record>
    static Records of(const Record* first, Step step, size_t bytes = sizeof(Record)) {
      return {reinterpret_cast<const char*>(first), sizeof(Record),
              static_cast<uint8_t>(min<size_t>((bytes - 1) / 3, 64)), step};
    }
    static Records without_memory(Step step) { return {"", 0, 0, step}; }

    template <typename Record>
    const Record& at(BvhLink link) const {
      return *reinterpret_cast<const Record*>(first + size_t{link.index()} * stride);
    }

    const char* first;
    uint32_t stride;
    uint8_t fetch_stride;
    Step step;
  };

  // The region is the resident one's own, or one of its prototypes.
  void open(Site own_site, const ResidentRegion& own_resident, const Region& own_region,
            uint32_t own_tree);
  void open(const TopNode* nodes, const TopLeaf* leaves) {
    records = {Records::of(nodes, Step::kTopNode), Records::of(leaves, Step::kTopLeaf)};
  }
  const Records& records_of(BvhLink link) const { return records[link.is_leaf() ? 1 : 0]; }

  std::array<Records, 2> records;  // By BvhLink::is_leaf.
  const ResidentRegion* resident = nullptr;
  const Region* region = nullptr;
  Site site = kNoSite;
  uint8_t tree = 0;  // As RegionTrees numbers it.
  // These spare a ray a look at the region, which is seldom in the cache.
  bool has_emitters = false;
  bool has_plain_instances = false;  // None moves, and none has an excess.
};

// One caster's table of the trees that links name. It looks for a member of the top only when a ray
// first comes to that, since the region may have gone.
class OpenTrees {
 public:
  // These have no memory, and mark a place on a ray's stack.
  static constexpr int32_t kEndOfSpace = RayStack::kSpilled - 1;
  static constexpr int32_t kEndOfSite = kEndOfSpace - 1;
  static constexpr int32_t kMoreTrees = kEndOfSite - 1;  // The link's index has a bit for each.
  // Each ray has one for each space that it is in, for a region that it enters by the root.
  static constexpr int32_t own_tree(size_t slot, size_t level) {
    return kMoreTrees - 1 - static_cast<int32_t>(level * kRaysAtOnce + slot);
  }
  // It has one more for the tree of curves that it is in.
  static constexpr size_t kLevelOfCurves = kMaxInstanceDepth + 1;

  OpenTrees(const SceneMap& map, RegionFinder& regions);

  // Null for none.
  void set_top(std::shared_ptr<const TreeTop> top);
  bool has_top() const { return top_ != nullptr; }
  TreeLink root(uint32_t map_tree) const {
    return top_ ? top_->root(map_tree) : root_of(map_, map_tree);
  }
  // A whole prototype, as any region that lists it has it.
  struct Prototype {
    OpenTree first_tree;
    AssetKey key;
    uint64_t closings = 0;  // It is void once the members have been closed again.
    uint32_t trees;         // As RegionTrees::mask.
    TreeLink root;          // In the top, or else nowhere.
  };
  const Prototype& prototype(AssetKey key, const OpenTree& list) {
    Prototype& known = prototypes_[key % prototypes_.size()];
    if (known.closings != closings_ || known.key != key) [[unlikely]]
      known = find_prototype(key, list);
    return known;
  }
  // As SceneMap::tree_of_prototype.
  uint32_t tree_of_cut(AssetKey key) {
    auto& [known, tree] = cut_trees_[key % cut_trees_.size()];
    if (known != key || tree == SceneMap::kWorld) [[unlikely]] {
      tree = map_.tree_of_prototype(key);
      known = key;
    }
    return tree;
  }
  // The link itself, unless it leads to an unpacked copy.
  TreeLink source_of(TreeLink to) {
    const OpenTree::Records& records = zero()[to.tree].records_of(to.link);
    return records.step == Step::kTopLeaf ? records.at<TopLeaf>(to.link).source : to;
  }

  // Links' numbers count from here. It moves only when the top changes.
  OpenTree* zero() { return trees_.data() + kBelowZero; }
  OpenTree& operator[](int32_t number) { return zero()[number]; }
  // False if the region is not in memory.
  bool open_member(int32_t number);
  // Call it once the regions that were found may have gone.
  void close_members();
  size_t memory() const { return allocated_bytes(trees_, open_members_); }

 private:
  static constexpr size_t kBelowZero = -kMoreTrees + (kLevelOfCurves + 1) * kRaysAtOnce;

  Prototype find_prototype(AssetKey key, const OpenTree& list) const;

  const SceneMap& map_;
  RegionFinder& regions_;
  std::shared_ptr<const TreeTop> top_;
  std::vector<OpenTree> trees_;
  std::vector<int32_t> open_members_;
  uint64_t closings_ = 1;
  std::array<Prototype, 64> prototypes_{};
  std::array<std::pair<AssetKey, uint32_t>, 128> cut_trees_{};
};

inline void OpenTree::open(Site own_site, const ResidentRegion& own_resident,
                           const Region& own_region, uint32_t own_tree) {
  resident = &own_resident;
  region = &own_region;
  site = own_site;
  tree = static_cast<uint8_t>(own_tree);
  has_emitters = resident->has_emitters();
  has_plain_instances =
      tree >= Primitives::kCount && region->motion.instances.empty() && region->excesses.empty();
  records[0] = Records::of(RegionTrees::nodes(*region, tree).data(),
                           tree == RegionTrees::kCutInstances ? Step::kListNode : Step::kNode);
  if (const auto motions = RegionTrees::motions(*region, tree); !motions.empty())
    records[0] = Records::of(motions.data(), Step::kMovingNode);
  if (tree == RegionTrees::kTriangles) {
    records[1] = Records::of(region->triangle_words.data(), Step::kTriangleWords, 256);
  } else if (tree == RegionTrees::kWholeInstances) {
    records[1] = Records::of(region->instances.data(), Step::kInstance);
  } else if (tree == RegionTrees::kCutInstances) {
    records[1] = Records::of(region->cut_instances.data(), Step::kInstance);
  } else if (tree == Primitives::kNumber<CurveSegments>) {
    records[1] = Records::of(region->curves.trees.data(), Step::kCurveTree);
  } else if (tree == Primitives::kNumber<Bricks>) {
    records[1] = Records::of(region->macrocells.data(), Step::kMacrocell);
  } else {
    Primitives::with(tree, [&]<typename Kind>() {
      if constexpr (kSearchesItself<Kind>) {
        records[1] = Records::of(Kind::records(*region).data(), Step::kOtherRecords,
                                 kMaxLeafItems * sizeof(typename Kind::Record));
      }
    });
  }
}

}  // namespace ferry
