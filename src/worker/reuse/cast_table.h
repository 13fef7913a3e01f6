#pragma once

#include <atomic>
#include <boost/container/deque.hpp>
#include <mutex>

#include "render/cast/carried_instances.h"

namespace ferry {

// Names one cast among all those of a view.
struct CastName {
  static CastName of(const PathRay& path);
  static CastName of(const ShadowRay& shadow);

  RayKey key;
  // A hash of where the ray stands in its sample. If new lights put another ray there, its answer
  // replaces the old one, so a table does not grow with the number of edits.
  uint32_t place = 0;
  // A hash of the ray itself. An answer is given only to a ray with the same, so a ray that has
  // changed is mistaken for the old one once in 2^64 times.
  uint64_t fingerprint = 0;
};

// What the rays of one view have met, as far as this worker has learnt it. Any answer may be missing
// or be dropped at any time, and its ray is then cast. A table that is full keeps what it has: the
// next frame asks in the same order, so to evict the oldest would miss every time.
//
// Any thread may use it. It is divided by rows of tiles, so that a wave of rays takes few locks.
class CastTable {
  struct Shard;

 public:
  // One thread's run of lookups. It holds the lock of the last.
  class Access {
   public:
    explicit Access(CastTable& table) : table_(table) {}

    // Returns false if the answer is not known. A hit's instance is added to `carried`. Of a shadow
    // ray's hit only the kind is kept.
    bool recall(const CastName& name, Hit& hit, CarriedInstances& carried);
    // `instance` is null unless the hit is in a part of a cut prototype.
    void keep(const CastName& name, Hit hit, const CarriedInstance* instance);

   private:
    Shard& enter(RayKey key);

    CastTable& table_;
    std::unique_lock<std::mutex> lock_;
  };

  // False if the table has nothing of that sample, and no room for it.
  bool covers(RayKey key) const {
    return key.sample < shards_[shard_of(key)].horizon.load(std::memory_order_relaxed);
  }
  void prefetch(const CastName& name) const;

  uint64_t bytes() const { return bytes_; }
  // It starts with no room. Answers are dropped at once if they take more than this.
  void set_limit(uint64_t bytes);
  void clear();

 private:
  static constexpr uint32_t kShards = 128;
  static constexpr uint32_t kNoHorizon = ~0U;

  struct Slot {
    uint64_t fingerprint = 0;
    uint32_t place = 0;   // Zero if it is free.
    uint32_t answer = 0;  // A Hit::Kind or, from kFirstRecord on, a record in one of the logs.
  };
  template <typename Record>
  using Log = boost::container::deque<
      Record, void, boost::container::deque_options_t<boost::container::block_bytes<2048>>>;

  struct alignas(64) Shard {
    Slot* find(uint32_t place);

    // These three are read without the lock.
    std::atomic<uint32_t> horizon = kNoHorizon;
    std::atomic<uint32_t> slot_count = 0;
    std::atomic<const Slot*> first_slot = nullptr;

    std::mutex mutex;
    std::vector<Slot> slots;  // They are probed linearly.
    uint32_t used_slots = 0;
    uint32_t shadows = 0;
    uint32_t end_sample = 0;
    uint64_t bytes = 0;
    Log<Hit> hits;
    Log<CarriedInstance> instances;
  };

  static uint32_t shard_of(RayKey key) { return (key.pixel.x / 32 * 45 + key.pixel.y) % kShards; }

  Slot* claim(Shard& shard, uint32_t place);
  bool grow(Shard& shard);
  std::optional<uint32_t> keep_instance(Shard& shard, const CarriedInstance& instance);
  template <typename Record>
  bool append_to(Shard& shard, Log<Record>& log, const Record& record);
  bool take_memory(Shard& shard, uint64_t bytes);
  void clear(Shard& shard);

  std::array<Shard, kShards> shards_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> limit_ = 0;
};

}  // namespace ferry
