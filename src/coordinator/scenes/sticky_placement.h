#pragma once

#include "coordinator/blobs/blob_table.h"
#include "coordinator/scenes/placement.h"

// This file places a new scene so that little of it has to be copied.
namespace ferry {

// Returns each region's incumbents: the writable workers that already have it, best first. Those
// that held it `before`, in an earlier version of the scene, come ahead of the one that baked it.
Placement find_incumbents(const SceneIndex& scene, const Placement& fresh,
                          const std::map<BlobId, Holders>& before,
                          std::span<const WorkerNumber> writable, const BlobLocations& locations);

// Leaves regions with their incumbents, but gives no worker much more than `fresh` does. The other
// regions go in runs to the workers that have room.
Placement keep_incumbents(const SceneIndex& scene, const Placement& fresh,
                          const Placement& incumbents,
                          const std::function<bool(WorkerNumber, WorkerNumber)>& are_apart);

}  // namespace ferry
