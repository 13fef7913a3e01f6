#pragma once

#include "coordinator/blobs/blob_table.h"
#include "coordinator/scenes/placement.h"

// The parts of a push whose work grows with the scene's blobs. They take only values, so the leader
// runs them off its loop.
namespace ferry {

// What they need to know of the workers.
struct WorkerSnapshot {
  explicit WorkerSnapshot(const Membership& membership);

  // As Membership::are_apart.
  bool are_apart(WorkerNumber a, WorkerNumber b) const;

  std::vector<WorkerNumber> up;
  std::vector<WorkerNumber> writable;
  std::vector<std::string> domains;  // By worker.
  bool has_domains = false;
};

// The index, the regions and the assets.
std::vector<BlobId> blobs_of(const SceneIndex& scene);
// The holders of each region, by its blob. Empty if there is no scene, or no placement.
std::map<BlobId, Holders> holders_by_blob(const SceneIndex* scene, const Placement& placement);

// Two ways to place a new scene: evenly (`fresh`), or so that little has to be copied.
class PlacementChoice {
 public:
  PlacementChoice(const SceneIndex& scene, Placement fresh, const std::map<BlobId, Holders>& before,
                  const WorkerSnapshot& workers, const BlobLocations& locations);

  // Whether workers have come or gone since it was made. It would then be judged unfairly: a scene
  // dealt over three workers must not be refused for good by a farm that has four again.
  bool is_stale(const Membership& membership) const { return workers_ != membership.writable(); }
  // The one that copies less, unless the workers cannot bear it. Throws as check_capacity does.
  const Placement& best_that_fits(const Membership& membership) const;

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
