#pragma once

#include "worker/common/cluster_view.h"
#include "worker/scene/loaded_scene.h"

namespace ferry {

// Where one worker takes a ray that needs each region. It never changes, and keeps its replicas
// alive, so a compute thread may go on using it after the worker has dropped them.
struct Routes {
  // This worker, if it serves the region or has a replica. Otherwise an assignee, or the server.
  std::vector<WorkerNumber> workers;
  // Null for most.
  std::vector<std::shared_ptr<const ResidentRegion>> replicas;
  std::shared_ptr<const ServerTable> servers;  // The table from which these routes were made.
};

// The routes for a turn that starts now. They are built again, in time proportional to the scene's
// regions, only if the servers or the replicas have changed since the last turn.
std::shared_ptr<const Routes> current_routes(const LoadedJob& job, const ClusterView& cluster);

}  // namespace ferry
