#pragma once

#include "worker/common/context.h"

namespace ferry {

// Remembers the result of each bake task that this worker has run, so that the task need not run
// again. An entry, called a receipt, maps the task's key to the encoded part that it made. This is
// only a cache: a receipt may be lost, or may name blobs that are gone. A receipt is deleted soon
// after the farm has lost any of its blobs, or when the cache is full.
class BakeCache {
 public:
  BakeCache(const WorkerContext& context, Disk& disk);

  // Records an encoded part whose blobs are already stored. Any thread may call this.
  void write(const BlobId& key, ByteView part);
  void serve(const pb::FindReceipts& request, const Endpoint::Respond& respond);
  uint64_t bytes() const { return bytes_; }

 private:
  // A receipt's key, and one of the receipt's blobs that is not on this disk.
  using MissingBlob = std::pair<BlobId, BlobId>;

  // These three block on the disk. They delete a receipt that is damaged or from another baker.
  std::optional<Bytes> read(const BlobId& key);
  void forget(const BlobId& key);
  std::vector<MissingBlob> find_missing_blobs();

  BlobId checksum_of(const BlobId& key, ByteView part) const;
  void sweep();
  void settle(std::vector<MissingBlob> missing);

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
