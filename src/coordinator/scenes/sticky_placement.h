#pragma once

#include "coordinator/blobs/blob_table.h"
#include "coordinator/scenes/placement.h"

// Placing a new scene so that little of it has to be copied.
namespace ferry {

// For each region, the `writable` workers that have it, best first: those that hold it `before`, in
// an earlier version of the scene, or else the one that baked it.
Placement find_incumbents(const SceneIndex& scene, const Placement& fresh,
                          const std::map<BlobId, Holders>& before,
                          std::span<const WorkerNumber> writable, const BlobLocations& locations);

// Leaves regions with their incumbents, but gives no worker much more than `fresh` does. What they
// cannot take, and what nobody has, goes in runs to those with room.
Placement keep_incumbents(const SceneIndex& scene, const Placement& fresh,
                          const Placement& incumbents,
                          const std::function<bool(WorkerNumber, WorkerNumber)>& are_apart);

}  // namespace ferry
