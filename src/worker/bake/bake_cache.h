#pragma once

#include "worker/bake/disk_cache.h"

namespace ferry {

// Remembers the result of each bake task that this worker has run, so that the task need not run
// again. An entry, called a receipt, maps the task's key to the encoded part that it made. This is
// only a cache: a receipt may be lost, or may name blobs that are gone. A receipt is deleted soon
// after the farm has lost any of its blobs, or when the cache is full.
class BakeCache {
 public:
  BakeCache(const WorkerContext& context, Disk& disk);

  // Records an encoded part whose blobs are already stored. Any thread may call this.
  void write(const BlobId& key, ByteView part) { receipts_.write(key, part); }
  void serve(const pb::FindReceipts& request, const Endpoint::Respond& respond);
  DiskCache& files() { return receipts_; }
  uint64_t bytes() const { return receipts_.bytes(); }

 private:
  // A receipt's key, and one of the receipt's blobs that is not on this disk.
  using MissingBlob = std::pair<BlobId, BlobId>;

  // This blocks on the disk.
  std::vector<MissingBlob> find_missing_blobs();

  void sweep();
  void settle(std::vector<MissingBlob> missing);

  const WorkerContext& context_;
  DiskCache receipts_;
  BlobId swept_to_;
  bool sweeping_ = false;
  Lifetime lifetime_;
};

}  // namespace ferry
