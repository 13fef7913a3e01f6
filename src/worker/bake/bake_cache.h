#pragma once

#include "worker/bake/disk_cache.h"

namespace ferry {

// What each task that this worker has baked gave, by the task's key, so that it need not be baked
// again. It is only a cache: a receipt may be lost, or name blobs that are gone. One is forgotten
// soon after the farm has let go of any of its blobs, or when the cache is full.
class BakeCache {
 public:
  BakeCache(const WorkerContext& context, Disk& disk);

  // On any thread. `part` is encoded, and its blobs are stored.
  void write(const BlobId& key, ByteView part) { receipts_.write(key, part); }
  void serve(const pb::FindReceipts& request, const Endpoint::Respond& respond);
  uint64_t bytes() const { return receipts_.bytes(); }

 private:
  // A receipt, and one of its blobs that is not on this disk.
  using MissingBlob = std::pair<BlobId, BlobId>;

  // It blocks.
  std::vector<MissingBlob> next_doubts();

  void sweep();
  void settle(std::vector<MissingBlob> doubts);

  const WorkerContext& context_;
  DiskCache receipts_;
  BlobId swept_to_;
  bool sweeping_ = false;
  Lifetime lifetime_;
};

}  // namespace ferry
