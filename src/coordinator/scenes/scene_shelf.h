#pragma once

#include "coordinator/scenes/scene_library.h"

namespace ferry {

// On a farm with a store, decides which scenes the workers hold. One that no job is waiting for is
// shelved if its room is wanted, or if keeping it would mean fetching it. Its blobs stay on the
// disks until those lack room.
//
// When a job needs it, it is dealt out as a new scene is, with regions staying where they are. So
// is one that is still being fetched when many more workers join.
class SceneShelf {
 public:
  SceneShelf(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
             SceneLibrary& library)
      : context_(context), membership_(membership), directory_(directory), library_(library) {}

  // Call it once a tick.
  void review();

 private:
  struct Dealing {
    Instant next_try;
    std::optional<Instant> cramped_since;  // While the disks lack room for it.
    uint64_t sharers = 0;                  // The hash of the workers that it was last dealt to.
  };

  bool is_worth_keeping(const HeldScene& scene) const;
  bool has_missed_many(const HeldScene& scene);
  void make_room();
  void shelve(HeldScene& scene);
  void begin_to_deal(const HeldScene& scene);
  void place(const std::shared_ptr<const SceneIndex>& index,
             const std::shared_ptr<const BlobLocations>& locations, const Reply& on_failure);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  SceneLibrary& library_;
  std::map<std::string, Dealing> dealings_;  // For the scenes that are in demand, and not whole.
  uint64_t membership_revision_ = 0;
  Instant first_change_;  // Of the latest run of changes to the workers.
  Instant last_change_;
  Instant next_eviction_;
  size_t evictions_ = 1;  // It doubles for as long as room is lacking.
  Lifetime lifetime_;
};

}  // namespace ferry
