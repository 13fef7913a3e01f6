#pragma once

#include "coordinator/blobs/blob_table.h"
#include "coordinator/scenes/placement.h"

// This file has the steps of a push whose work grows with the number of blobs. They take only
// values, so the leader can run them off its loop.
namespace ferry {

// A copy of what those steps need to know of the membership.
struct WorkerSnapshot {
  explicit WorkerSnapshot(const Membership& membership);

  // As Membership::are_apart.
  bool are_apart(WorkerNumber a, WorkerNumber b) const;

  std::vector<WorkerNumber> up;
  std::vector<WorkerNumber> writable;
  std::vector<std::string> domains;  // By worker.
  bool has_domains = false;
};

// Returns the ids of the index, the regions and the assets.
std::vector<BlobId> blobs_of(const SceneIndex& scene);
// What each of those takes of the disks of a farm of so many workers, for each two copies. That is
// its size, or more if more than two workers keep it.
std::vector<uint64_t> disk_bytes_of(const SceneIndex& scene, const Placement& placement,
                                    size_t workers);
// Adds up the scene's blobs that have no second copy yet, as those of a new push or bake.
struct NewBytes {
  uint64_t all = 0;
  uint64_t on_one_disk = 0;
  bool needs_the_store = false;  // Whether some are textures that the store has already.
};
NewBytes bytes_new_to_the_farm(const SceneIndex& scene, const BlobLocations& locations);
// The holders of each region, by its blob. Empty if there is no scene, or no placement.
std::map<BlobId, Holders> holders_by_blob(const SceneIndex* scene, const Placement& placement);

// Compares two ways to place a new scene: evenly (`fresh`), or so that little has to be copied.
class PlacementChoice {
 public:
  PlacementChoice(const SceneIndex& scene, Placement fresh, const std::map<BlobId, Holders>& before,
                  const WorkerSnapshot& workers, const BlobLocations& locations);

  // Whether workers have come or gone since the choice was made. It must then be made again, so
  // that a scene dealt over three workers is not refused by a farm that has four again.
  bool is_stale(const Membership& membership) const { return workers_ != membership.writable(); }
  // Whether `best_that_fits` would throw, and more room on the disks might help.
  bool lacks_disk(const Membership& membership) const;
  // Returns the placement that copies less, if it fits, or else the even one. Throws as
  // check_capacity.
  const Placement& best_that_fits(const Membership& membership) const;

  // The same for a scene that must be traced however short memory is. It must fit the disks.
  const Placement& best_for_the_disks(const Membership& membership, Need need) const;
  bool fits_the_disks(const Membership& membership, Need need) const {
    return has_disk_for(sticky_burdens_, membership, need) ||
           has_disk_for(fresh_burdens_, membership, need);
  }

 private:
  std::vector<WorkerNumber> workers_;
  Placement fresh_;
  Placement sticky_;
  std::map<WorkerNumber, Burden> fresh_burdens_;
  std::map<WorkerNumber, Burden> sticky_burdens_;
};

// The `wanted` and `bytes_to_copy` of the answer to a push.
pb::ApiResponse needs_of(const SceneIndex& scene, const Placement& placement,
                         const WorkerSnapshot& workers, const BlobLocations& locations);

}  // namespace ferry
