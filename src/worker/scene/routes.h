#pragma once

#include "worker/common/cluster_view.h"
#include "worker/scene/loaded_scene.h"

namespace ferry {

// A worker's routing table: where it sends a ray that needs each region. It is an immutable
// snapshot that keeps its replicas alive, so a compute thread may use it after the worker has
// evicted them.
struct Routes {
  // By region: this worker if it serves or replicates the region, or else an assignee or the
  // server.
  std::vector<WorkerNumber> workers;
  // By region. Null where this worker has no replica.
  std::vector<std::shared_ptr<const ResidentRegion>> replicas;
  std::shared_ptr<const ServerTable> servers;  // The table from which these routes were made.
};

// The routes for a turn that starts now. They are built again, in time proportional to the scene's
// regions, only if the servers or the replicas have changed since the last turn.
std::shared_ptr<const Routes> current_routes(const LoadedJob& job, const ClusterView& cluster);

}  // namespace ferry
