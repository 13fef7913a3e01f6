#pragma once

#include "protocol/memory_budget.h"
#include "protocol/wire/blob_transfer.h"

// The limits of baking on a farm, on which clients, the leader and workers agree.
namespace ferry {

inline constexpr size_t kMaxKeysPerRequest = 512;  // The leader sends them to every worker.
inline constexpr int kMaxOrdersPerRequest = 32;
inline constexpr int kMaxChunksPerRequest = 256;
inline constexpr size_t kMaxChunksPerTask = 1 << 15;
inline constexpr uint64_t kMaxPartBytes = 4 * kMegabyte;
inline constexpr uint64_t kMaxCacheValueBytes = 512 * kKilobyte;
// A worker that hears nothing of a round for this long deletes its chunks.
inline constexpr std::chrono::seconds kRoundSilence{60};

// The most that a worker lends to one task.
inline uint64_t task_memory(const MemoryBudget& budget) { return budget.scene / 2; }
// A source can be cut into smaller tasks, or baked by the client, but a generator needs a fixed
// amount. So a small worker runs a generated task alone, with all the memory that frames would use.
inline uint64_t idle_memory(const MemoryBudget& budget) { return budget.scene + budget.pages; }

// What a key stands for when this artist uses it. No artist can choose a key that is another's, so
// what one writes to a cache never reaches another. A farm without tokens has no artists.
inline BlobId key_of_artist(std::string_view artist, const BlobId& key) {
  if (artist.empty()) return key;
  BlobHasher hasher;
  hasher.add(bytes_of(std::span(&key, 1)));
  hasher.add(bytes_of(artist));
  return hasher.id();
}

// Throws BadInput if there are more than `most` ids.
inline std::vector<BlobId> unpack_ids(const std::string& packed, size_t most) {
  if (packed.size() > most * sizeof(BlobId)) throw BadInput("a list may have {} ids at most", most);
  return unpack_ids(packed);
}

}  // namespace ferry
