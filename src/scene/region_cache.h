#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <unordered_map>

#include "scene/blobs.h"
#include "scene/resident_region.h"
#include "scene/scene_index.h"

namespace ferry {

// Pages a scene's regions in from its blobs, and keeps the most recently used within a budget.
class RegionCache {
 public:
  // One thread's view. What `get` returns stays valid until the next `release`, and getting a
  // region again costs no lock.
  class Reader {
   public:
    explicit Reader(RegionCache& cache) : cache_(cache), held_(cache.entries_.size()) {}

    const ResidentRegion& get(uint32_t region) {
      if (!held_[region]) hold(region);
      return *held_[region];
    }
    // How often the cache has evicted, for any reader.
    uint64_t evictions() const { return cache_.evictions_.load(std::memory_order_relaxed); }
    // Whether it may hold regions that the cache has evicted.
    bool is_stale() const { return evictions_ != evictions(); }
    void release() {
      if (is_stale()) let_go();
    }
    // For a reader that will now lie idle, and must not keep evicted regions in memory meanwhile.
    void let_go();

   private:
    void hold(uint32_t region);

    RegionCache& cache_;
    std::vector<std::shared_ptr<const ResidentRegion>> held_;
    std::vector<uint32_t> held_regions_;
    uint64_t evictions_ = 0;
  };

  // It is told how much of the budget is unused whenever that changes, on any thread.
  using OnSpare = std::function<void(uint64_t bytes)>;

  RegionCache(const SceneIndex& scene, const BlobSource& blobs, uint64_t budget,
              OnSpare on_spare = {});

  void set_budget(uint64_t budget);

  using Read = std::function<Bytes(const BlobId&)>;
  // A region that the caller keeps, outside the budget. It shares any companions that are in
  // memory.
  std::shared_ptr<const ResidentRegion> load(uint32_t region, const Read& read);

 private:
  struct Entry {
    std::mutex loading;
    std::shared_ptr<const ResidentRegion> region;  // This and the next are guarded by mutex_.
    uint64_t last_use = 0;
  };

  std::shared_ptr<const ResidentRegion> get(uint32_t region);
  std::shared_ptr<const Companion> get_companion(uint32_t asset, const Read& read);
  void account(uint32_t region, int change);
  void keep_to_budget();
  void evict();

  const SceneIndex& scene_;
  const BlobSource& blobs_;
  const OnSpare on_spare_;

  std::mutex mutex_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> companion_users_;
  uint64_t budget_;
  uint64_t bytes_ = 0;
  uint64_t uses_ = 0;
  std::atomic<uint64_t> evictions_ = 0;

  std::mutex companions_mutex_;
  std::unordered_map<uint32_t, std::weak_ptr<const Companion>> companions_;
};

}  // namespace ferry
