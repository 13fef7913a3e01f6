#pragma once

#include "worker/common/context.h"

namespace ferry {

// What each task that this worker has baked gave, by the task's key, so that it need not be baked
// again. It is only a cache: a receipt may be lost, or name blobs that are gone. One is forgotten
// soon after the farm has let go of any of its blobs, or when the cache is full.
class BakeCache {
 public:
  BakeCache(const WorkerContext& context, Disk& disk);

  // On any thread. `part` is encoded, and its blobs are stored.
  void write(const BlobId& key, ByteView part);
  void serve(const pb::FindReceipts& request, const Endpoint::Respond& respond);
  uint64_t bytes() const { return bytes_; }

 private:
  // A receipt, and one of its blobs that is not on this disk.
  using MissingBlob = std::pair<BlobId, BlobId>;

  // These three block. A receipt that is damaged, or from another baker, is forgotten.
  std::optional<Bytes> read(const BlobId& key);
  void forget(const BlobId& key);
  std::vector<MissingBlob> next_doubts();

  BlobId seal(const BlobId& key, ByteView part) const;
  void sweep();
  void settle(std::vector<MissingBlob> doubts);

  const WorkerContext& context_;
  Disk& disk_;
  std::mutex mutex_;
  std::map<BlobId, uint64_t> sizes_;
  std::atomic<uint64_t> bytes_ = 0;
  BlobId swept_to_;
  bool sweeping_ = false;
  Lifetime lifetime_;
};

}  // namespace ferry
