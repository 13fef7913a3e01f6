#pragma once

#include "worker/storage/blob_sync.h"

namespace ferry {

// A worker's side of the garbage collection of blobs (coordinator/blobs/blob_gc.h). It deletes a
// blob only if its own plan does not want it, the leader has then confirmed that it is garbage or a
// surplus copy, and the worker has not vouched for it in between. A damaged blob is deleted without
// the leader, by BlobStore::scrub.
class BlobGcAgent {
 public:
  BlobGcAgent(const WorkerContext& context, const BlobSync& blob_sync);

  pb::Response offer_spare(const pb::OfferSpare& request);
  pb::Response vouch(const pb::Vouch& request);
  void discard(const pb::Offer& condemned, const Endpoint::Respond& respond);

 private:
  const WorkerContext& context_;
  const BlobSync& blob_sync_;
  Lifetime lifetime_;
};

}  // namespace ferry
