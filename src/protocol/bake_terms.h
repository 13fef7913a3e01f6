#pragma once

#include <cstring>

#include "base/error.h"
#include "protocol/memory_budget.h"

// The limits of baking on a farm, on which clients, the leader and workers agree.
namespace ferry {

inline constexpr size_t kMaxKeysPerRequest = 2048;
inline constexpr int kMaxOrdersPerRequest = 32;
inline constexpr size_t kMaxChunksPerTask = 1 << 15;
inline constexpr uint64_t kMaxPartBytes = 4 * kMegabyte;
// A worker that hears nothing of a round for this long deletes its chunks.
inline constexpr std::chrono::seconds kRoundSilence{60};

// The most that a worker lends to one task.
inline uint64_t task_memory(const MemoryBudget& budget) { return budget.scene / 2; }

// Ids travel end to end, 16 bytes each.
inline std::string pack_ids(std::span<const BlobId> ids) {
  return std::string(text_of(bytes_of(ids)));
}
inline std::vector<BlobId> unpack_ids(const std::string& bytes, size_t most) {
  if (bytes.size() % sizeof(BlobId) != 0 || bytes.size() / sizeof(BlobId) > most)
    throw BadInput("a list must have whole ids, and {} at most", most);
  std::vector<BlobId> ids(bytes.size() / sizeof(BlobId));
  if (!ids.empty()) std::memcpy(ids.data(), bytes.data(), bytes.size());
  return ids;
}

}  // namespace ferry
