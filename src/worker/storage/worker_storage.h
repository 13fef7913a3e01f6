#pragma once

#include "worker/storage/blob_gc_agent.h"
#include "worker/storage/blob_lister.h"

namespace ferry {

// The parts of a worker that move, list and delete blobs, and the calls that they answer.
class WorkerStorage {
 public:
  WorkerStorage(const WorkerContext& context, BlobSync::FindIndex find_index,
                std::function<void(const std::string& scene)> on_change)
      : service_(context),
        fetcher_(context, service_),
        sync_(context, fetcher_, std::move(find_index), std::move(on_change)),
        lister_(context),
        gc_agent_(context, sync_) {}

  BlobFetcher& fetcher() { return fetcher_; }
  BlobSync& sync() { return sync_; }

  // Throws BadInput for a call that is not about blobs.
  void serve(pb::Request request, Endpoint::Respond respond);

 private:
  BlobService service_;
  BlobFetcher fetcher_;
  BlobSync sync_;
  BlobLister lister_;
  BlobGcAgent gc_agent_;
};

}  // namespace ferry
