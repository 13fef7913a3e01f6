#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <unordered_map>

#include "base/units.h"
#include "render/cast/carried_instances.h"
#include "worker/reuse/cast_block.h"
#include "worker/reuse/trail.h"

namespace ferry {

// What the rays of one view have met, as far as this worker has learnt it. Any answer may be
// missing or be dropped at any time, and its ray is then cast. A table that is full keeps what it
// has: the next frame asks in the same order, so to evict the oldest would miss every time.
//
// Any thread may use it. See journal/kept-hits.md.
class CastTable {
  struct Block;
  struct Shard;

 public:
  // One thread's run of lookups, for the job of that number. It holds the lock of the last. A job
  // finds what other jobs have kept, and seldom what it has kept itself.
  class Access {
   public:
    Access(CastTable& table, uint32_t job) : table_(table), job_(job) {}

    void prefetch(const CastName& name);
    // Returns false if the answer is not known. A hit's instance is added to `carried`.
    bool recall(const CastName& name, Hit& hit, CarriedInstances& carried);
    // `instance` is null unless the hit is in a part of a cut prototype.
    void keep(const CastName& name, const Hit& hit, const CarriedInstance* instance);
    // The same for a walk, whose answer is a RayRecord. It may come back with zeros after it.
    bool recall(const CastName& name, Bytes& ray);
    void keep(const CastName& name, ByteView ray);

   private:
    void enter(uint64_t block) {
      if (shard_ == nullptr || block != number_) switch_to(block);
    }
    void switch_to(uint64_t block);
    void sort_block();
    std::optional<CastRecord> find(const CastName& name);
    template <typename Answer>
    void store(const CastName& name, const Answer& answer);
    std::optional<uint32_t> keep_instance(const CarriedInstance& instance);

    CastTable& table_;
    const uint32_t job_;
    std::unique_lock<std::mutex> lock_;
    uint64_t number_ = 0;
    Shard* shard_ = nullptr;
    Block* block_ = nullptr;  // Null if the shard has none of that number.
  };

  // `memory` is about the most that it could ever be given. A small table is small when empty too.
  explicit CastTable(uint64_t memory = kGigabyte)
      : shards_(clamp(memory / kBytesPerShard, kLeastShards, kMostShards)) {}

  uint64_t bytes_when_empty() const { return sizeof(*this) + allocated_bytes(shards_); }
  // False if the table has nothing of that sample, and no room for it.
  bool covers(uint32_t sample) const { return !is_full_ || sample < end_sample_; }
  // Notes that the job uses the table, and returns whether any other has.
  bool is_shared_by(uint32_t job);

  bool keeps_trails() const { return trail_limit_ > 0; }
  // A chunk for new trails, of at most about so many bytes, or null. Those of other terms are
  // dropped.
  std::shared_ptr<TrailChunk> add_chunk(uint64_t terms, size_t wanted_bytes);
  // From now on each new chunk takes the place of as many bytes of that table's.
  void succeed(const std::shared_ptr<CastTable>& older);
  // Null if it has been dropped.
  std::shared_ptr<TrailChunk> find_chunk(uint32_t number);

  uint64_t bytes() const { return bytes_; }
  // What sorting has freed since the last call. The allocator may still hold it.
  uint64_t take_freed_bytes() { return freed_bytes_.exchange(0); }
  // It starts with no room. Answers are dropped at once if they take more than this, and
  // trails first. Trails get new chunks only within `for_trails` of it.
  void set_limit(uint64_t bytes, uint64_t for_trails = 0);
  void clear();

 private:
  static constexpr uint64_t kLeastShards = 2;
  static constexpr uint64_t kMostShards = 64;
  static constexpr uint64_t kBytesPerShard = 256 * kKilobyte;
  static constexpr uint64_t kNoJob = uint64_t{1} << 32;
  static constexpr uint64_t kSeveralJobs = kNoJob + 1;

  struct Block : CastBlock {
    uint32_t sorted_for = 0;  // A job's number.
  };
  struct Shard {
    std::mutex mutex;
    std::unordered_map<uint64_t, Block> blocks;
    // A kept hit names its instance by a hash, so that all the hits in one share it.
    std::unordered_map<uint32_t, CarriedInstance> instances;
    uint64_t bytes = 0;
  };

  bool take_memory(uint64_t& account, uint64_t bytes, uint64_t limit);
  bool take_for_hits(Shard& shard, uint64_t bytes, uint64_t limit);
  bool grow(Shard& shard, uint64_t bytes);
  void give_back(Shard& shard, uint64_t bytes);
  void clear(Shard& shard);
  void drop_chunks_while(auto must_go);

  std::vector<Shard> shards_;
  std::mutex chunks_mutex_;  // It guards the next four. A shard's may be held before it.
  std::map<uint32_t, std::shared_ptr<TrailChunk>> chunks_;
  std::weak_ptr<CastTable> predecessor_;
  uint32_t next_chunk_ = 0;
  uint64_t chunk_bytes_ = 0;
  std::atomic<uint64_t> trail_limit_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> freed_bytes_ = 0;
  std::atomic<uint64_t> limit_ = 0;
  std::atomic<uint64_t> user_ = kNoJob;
  std::atomic<uint32_t> end_sample_ = 0;
  std::atomic<bool> is_full_ = false;
};

}  // namespace ferry
