#pragma once

#include "worker/replicas/replica_cache.h"
#include "worker/storage/blob_fetcher.h"

namespace ferry {

struct FetchedReplica {
  std::shared_ptr<const ResidentRegion> region;  // Null if the fetch failed.
  uint64_t bytes_from_peers = 0;
};

// Fetches a region, and those of its companions that are not in memory, from this worker's own disk
// or along the referral tree of the first of `holders` that answers. Every blob is checked against
// its id. `done` is called once, asynchronously. Peers can fetch the blobs from this worker until
// `done` has returned.
void fetch_replica(const WorkerContext& context, BlobFetcher& fetcher,
                   const std::shared_ptr<LoadedScene>& scene, const ReplicaCache& replica_cache,
                   uint32_t region, BlobFetcher::Sources holders,
                   std::function<void(FetchedReplica)> done);

}  // namespace ferry
