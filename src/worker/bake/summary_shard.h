#pragma once

#include "worker/bake/disk_cache.h"

namespace ferry {

// This worker's part of the cache through which the readers of a source share what they have read
// (client/bake/summary_cache.h). The worker gives no meaning to the keys or the values.
class SummaryShard {
 public:
  SummaryShard(const WorkerContext& context, Disk& disk);

  // Its part of the memory for messages that wait for the disk. A bake's chunks have the rest.
  static uint64_t share_of(const MemoryBudget& budget) { return budget.sending / 4; }

  // Stores the request's entries, and then answers with the values of as many of its keys as fit.
  // Entries that would not leave `reserve` bytes of the disk free are lost.
  void serve(pb::CacheAccess access, uint64_t reserve, const Endpoint::Respond& respond);
  DiskCache& files() { return cache_; }
  uint64_t bytes() const { return cache_.bytes(); }

 private:
  pb::Response run(const pb::CacheAccess& access, uint64_t reserve);

  const WorkerContext& context_;
  const Disk& disk_;
  DiskCache cache_;
  std::mutex mutex_;  // So that a value is never read while it is being replaced.
  uint64_t bytes_in_hand_ = 0;
};

}  // namespace ferry
