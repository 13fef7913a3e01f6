#pragma once

#include "scene/merged/merged_tree.h"
#include "scene/merged/region_finder.h"
#include "scene/scene_index.h"
#include "scene/visit_counter.h"

namespace ferry {

// Decides which of a scene's regions to merge, and keeps the newest tree over them. This is the
// rent-or-buy problem: a visit to an unmerged region is rent, and a region is merged once its
// recent visits would have paid for the work. So a short frame builds next to nothing, and a long
// one spends on building only a part of what the tree saves. Time is counted in visits, so nothing
// is forgotten between frames. When memory is short, hot regions displace cold ones.
//
// Safe on any thread. The threads that trace also do the building, in small steps, and none waits
// for another's step.
class MergedTreeCache {
 public:
  // The scene must outlive it and its trees.
  MergedTreeCache(const SceneIndex& scene, uint64_t most_bytes, TreeArena::MayTake may_take);

  // Null until something has been merged.
  std::shared_ptr<const MergedTree> tree() const;

  // Takes note of the visits, and does a step of any building that they have now paid for.
  void update(std::span<const RegionVisits> visits, RegionFinder& regions);

 private:
  using Members = std::vector<MergedTree::Member>;

  struct Entry {
    float visits = 0;         // Recent ones.
    bool is_claimed = false;  // A thread is expanding it, or has done so.
    std::shared_ptr<const Expansion> expansion;
  };

  void expand(uint32_t region, const ResidentRegion& resident);
  std::shared_ptr<const Expansion> prototype(AssetKey key, const ResidentRegion& user);
  void rebuild(Members members);

  // The mutex must be held for these.
  void note(std::span<const RegionVisits> visits);
  std::vector<uint32_t> claim_due(std::span<const RegionVisits> visits, RegionFinder& regions);
  float merged_share(std::span<const RegionVisits> visits) const;
  uint64_t bytes_to_expand(uint32_t region) const;
  float worth(uint32_t region) const;
  void make_room_for(uint32_t region);
  double branches_to_share() const;
  double price_of_rebuild() const;
  Members claim_rebuild();

  const SceneIndex& scene_;
  const std::shared_ptr<TreeArena> arena_;

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> expanded_;
  uint64_t expanded_bytes_ = 0;  // Of those regions' blobs.
  std::map<AssetKey, std::weak_ptr<const Expansion>> prototypes_;
  std::shared_ptr<const MergedTree> tree_;
  bool is_rebuilding_ = false;
  float least_worth_ = 0;  // It is raised for a while when the arena is full.
  double recent_visits_ = 0;
  double rebuild_credit_ = 0;  // The visits that a new tree would have made cheaper.
};

}  // namespace ferry
