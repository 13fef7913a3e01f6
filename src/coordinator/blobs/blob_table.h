#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <unordered_map>

#include "protocol/terms.h"

namespace ferry {

// Records which workers have a copy of each blob. No operation takes time in proportion to the
// whole table. It is split into shards that grow and are scanned one at a time. A worker's copies
// are forgotten by raising its generation, and are erased when their shard is next scanned.
class BlobTable {
 public:
  static constexpr size_t kShards = 256;

  // A copy is in doubt if a read of it failed. It is not used as a source, but may yet prove sound.
  enum class State : uint8_t { kSound, kInDoubt, kGone };
  struct Copy {
    WorkerNumber worker;
    State state;
    uint32_t generation;
  };
  using Visit = std::function<void(const BlobId&, std::span<const Copy>)>;

  void set(const BlobId& id, WorkerNumber worker, State state);
  void forget(WorkerNumber worker) { ++generations_[worker]; }

  // The workers whose copies are sound, in the order in which they got them.
  std::vector<WorkerNumber> holders(const BlobId& id) const;
  // Whether the worker has a copy, even one that is in doubt.
  bool has_copy(const BlobId& id, WorkerNumber worker) const;
  // Visits each blob of one shard, and returns how many there were.
  size_t scan(size_t shard, const Visit& visit);

 private:
  static size_t shard_of(const BlobId& id) { return id.high % kShards; }
  bool is_forgotten(const Copy& copy) const { return copy.generation != generations_[copy.worker]; }

  std::array<std::unordered_map<BlobId, std::vector<Copy>>, kShards> shards_;
  std::vector<uint32_t> generations_ = std::vector<uint32_t>(kMaxWorkers);
};

// A snapshot of some blobs' holders, which can be used off the leader's loop.
class BlobLocations {
 public:
  using Entry = std::pair<BlobId, WorkerNumber>;
  static constexpr WorkerNumber kTheStore = kNoWorker;

  explicit BlobLocations(std::vector<Entry> entries);

  std::vector<WorkerNumber> holders(const BlobId& id) const;

  bool is_stored(const BlobId& id) const { return std::ranges::binary_search(stored_, id); }

 private:
  std::vector<Entry> entries_;  // Sorted by blob.
  std::vector<BlobId> stored_;
};

}  // namespace ferry
