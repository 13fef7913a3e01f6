#pragma once

#include "bake/plan/readers.h"
#include "client/farm_client.h"

namespace ferry {

// A map from keys to values of any size, which all of one artist's clients see. It is divided into
// shards, each kept by one worker that is chosen by rendezvous hashing, so the leader stores
// nothing and a change of workers loses only some of it. Any value may be lost, but none is ever
// damaged. It throws only if the farm does not answer at all. It is safe from many threads.
class SummaryCache {
 public:
  using Entry = Readers::Entry;

  // Only processes with the same `salt` see each other's entries.
  SummaryCache(FarmClient& farm, uint64_t salt) : farm_(farm), salt_(salt) {}

  // Entries whose keys have the same `low` are in one shard, and cost one request together.
  void store(std::span<const Entry> entries);
  // A value is empty if the cache lacks it. If it `takes_published`, an artist who has none gets
  // what an operator has stored.
  std::vector<Bytes> look_up(std::span<const BlobId> keys, bool takes_published = false);

 private:
  // A value is stored in pieces that each fit a request.
  struct Piece {
    BlobId key;
    Bytes bytes;
  };

  BlobId key_of_piece(const BlobId& key, uint64_t piece) const;
  void fetch(std::vector<Piece>& pieces, bool takes_published);
  // Calls `work` for each shard, side by side, with the pieces that belong to it.
  void by_shard(std::vector<Piece>& pieces,
                const std::function<void(uint32_t shard, std::span<Piece* const>)>& work);
  std::optional<pb::ApiResponse> ask(uint32_t shard, const pb::CacheAccess& access);
  uint32_t holder_of(uint32_t shard, bool is_in_doubt);

  FarmClient& farm_;
  const uint64_t salt_;
  std::mutex mutex_;
  std::vector<uint32_t> workers_;
  FarmClient::Clock::time_point listed_at_;
};

}  // namespace ferry
