#pragma once

#include <memory>
#include <vector>

#include "protocol/terms.h"
#include "scene/resident_region.h"

namespace ferry {

// Where one worker takes a ray that needs each region. It never changes, and keeps its replicas
// alive, so a compute thread may go on using it after the worker has dropped them.
struct Routes {
  // This worker, if it serves the region or has a replica. Otherwise an assignee, or the server.
  std::vector<WorkerNumber> workers;
  // Null for most.
  std::vector<std::shared_ptr<const ResidentRegion>> replicas;
};

}  // namespace ferry
