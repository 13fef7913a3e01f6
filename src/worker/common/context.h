#pragma once

#include "protocol/memory_budget.h"
#include "protocol/wire/endpoint.h"
#include "store/blob_store.h"
#include "worker/common/cluster_view.h"
#include "worker/common/options.h"

namespace ferry {

// The surroundings of a worker's parts: its clock, network and disk, and what it has been told of
// the farm. The context outlives the parts, which get it as const, so no part can reach another
// through it. Only Worker and LeaderLink change `cluster`.
struct WorkerContext {
  const WorkerOptions& options;
  Runtime& runtime;
  Endpoint& endpoint;
  BlobStore& blobs;
  const MemoryBudget budget;
  ClusterView cluster;
};

}  // namespace ferry
