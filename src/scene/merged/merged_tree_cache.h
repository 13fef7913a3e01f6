#pragma once

#include "scene/merged/merged_tree.h"
#include "scene/merged/region_finder.h"
#include "scene/scene_index.h"
#include "scene/visit_counter.h"

namespace ferry {

// Decides which of a scene's regions to merge, and keeps the newest tree over them. It is the
// rent-or-buy problem: a visit to an unmerged region is rent, and a region is merged once its
// recent visits would have paid for that. So a short frame builds next to nothing, and a long one
// spends on building only a part of what the tree saves. Time is counted in visits, so nothing is
// forgotten between frames. When memory is short, hot regions displace cold ones.
//
// Safe on any thread. The threads that trace do the building, in small steps, and none waits for
// another's step.
class MergedTreeCache {
 public:
  // The scene must outlive it and its trees.
  MergedTreeCache(const SceneIndex& scene, uint64_t most_bytes, TreeArena::MayTake may_take);

  // Null until something has been merged.
  std::shared_ptr<const MergedTree> tree() const;

  // Takes note of the visits, and does a step of any building that they have now paid for.
  void update(std::span<const RegionVisits> visits, RegionFinder& regions);

 private:
  struct Entry {
    float visits = 0;  // Recent ones.
    bool is_claimed = false;  // A thread is expanding it, or has.
    std::shared_ptr<const Expansion> expansion;
  };

  void note(std::span<const RegionVisits> visits);
  std::vector<uint32_t> claim_due(std::span<const RegionVisits> visits, RegionFinder& regions);
  float worth(uint32_t region) const;
  uint64_t bytes_to_expand(uint32_t region) const;
  void expand(uint32_t region, const ResidentRegion& resident);
  std::shared_ptr<const Expansion> expand_prototype(AssetKey key, const Region& prototype);
  void make_room_for(uint32_t region);
  std::optional<std::vector<MergedTree::Member>> claim_rebuild();
  void rebuild(std::vector<MergedTree::Member> members);

  const SceneIndex& scene_;
  const std::shared_ptr<TreeArena> arena_;

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> expanded_;
  std::map<AssetKey, std::weak_ptr<const Expansion>> prototypes_;
  std::shared_ptr<const MergedTree> tree_;
  bool is_rebuilding_ = false;
  uint64_t expanded_bytes_ = 0;
  double visits_since_fading_ = 0;
  double visits_since_rebuild_ = 0;
  double rent_since_rebuild_ = 0;
  double tree_branches_ = 0;
  double visits_until_retry_ = 0;
};

}  // namespace ferry
