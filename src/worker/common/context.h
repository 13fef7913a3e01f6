#pragma once

#include "protocol/memory_budget.h"
#include "protocol/wire/endpoint.h"
#include "store/blob_store.h"
#include "worker/common/cluster_view.h"
#include "worker/common/options.h"

namespace ferry {

// What every part of a worker is given: the clock, network and disk, and the view of the farm. It
// holds no parts, so they cannot reach each other through it. It outlives them, and only Worker and
// LeaderLink change `cluster`.
struct WorkerContext {
  const WorkerOptions& options;
  Runtime& runtime;
  Endpoint& endpoint;
  BlobStore& blobs;
  const MemoryBudget budget;
  ClusterView cluster;
};

}  // namespace ferry
