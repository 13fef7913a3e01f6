#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "scene/blobs.h"
#include "scene/content_table.h"
#include "scene/resident_region.h"
#include "scene/scene_index.h"
#include "scene/top/top_keeper.h"

namespace ferry {

class RegionCache;

// One budget for the regions of any number of scenes. The least recently used go first, whichever
// scene they are of. An evicted region stays in memory while a reader holds it, so once a sixteenth
// of the budget lingers like that, a new region displaces none that is held. Safe on any thread.
//
// Regions and companions go by their content, so versions of a scene share them. Each scene is
// still charged for all that it uses.
class RegionPool {
 public:
  // Called, on any thread, with the unused part of the budget whenever that changes.
  using OnSpare = std::function<void(uint64_t bytes)>;

  explicit RegionPool(uint64_t budget, OnSpare on_spare = {})
      : on_spare_(std::move(on_spare)), budget_(budget), largest_budget_(budget) {}

  void set_budget(uint64_t budget);
  uint64_t bytes() const;
  uint64_t spare() const;  // What is left of the budget.

 private:
  friend class RegionCache;

  struct Lingering {
    std::weak_ptr<const ResidentRegion> region;
    uint64_t bytes;
  };

  // `newcomer` is the region that needs the room, or null if the budget has changed.
  void keep_to_budget(const ResidentRegion* newcomer = nullptr);
  void evict(const ResidentRegion* newcomer);
  uint64_t count_lingering();

  const OnSpare on_spare_;
  ContentTable<ResidentRegion> regions_;
  ContentTable<Companion> companions_;

  mutable std::mutex mutex_;
  std::vector<RegionCache*> caches_;
  uint64_t budget_;
  std::atomic<uint64_t> largest_budget_;
  uint64_t bytes_ = 0;
  std::vector<Lingering> lingering_;
  uint64_t uses_ = 0;
  uint64_t evicted_through_ = 0;  // The latest use of any region that has been evicted.
};

// It is equal for two regions, of any scenes, if either can stand for the other in memory.
BlobId content_of(const SceneIndex& scene, uint32_t region);

// Pages a scene's regions in from its blobs, and keeps the most recently used within a budget.
class RegionCache {
 public:
  // One thread's view. What `get` returns stays valid until the next `release`, and getting a
  // region again costs no lock.
  class Reader {
   public:
    explicit Reader(RegionCache& cache) : cache_(cache), held_(cache.entries_.size()) {}

    const ResidentRegion& get(uint32_t region) {
      if (!held_[region]) hold(region, cache_.get(region));
      return *held_[region];
    }
    // Gets a region for the rays that have waited for it. Even if the cache evicts it, it stays
    // until the next is admitted, or until `let_go`.
    void admit(uint32_t region);
    // If it returns true, `get` will not read the disk before the next `release`.
    bool hold_if_resident(uint32_t region) {
      return held_[region] || hold(region, cache_.find(region));
    }
    // How often the cache has evicted, for any reader.
    uint64_t evictions() const { return cache_.evictions_.load(std::memory_order_relaxed); }
    // Releases the regions if the cache may have evicted any of them.
    void release() {
      if (evictions_ != evictions()) release_all_but_admitted();
    }
    // It rises whenever any are released.
    uint64_t releases() const { return releases_; }
    // Releases everything, so that an idle reader keeps no evicted region in memory.
    void let_go();

   private:
    bool hold(uint32_t region, std::shared_ptr<const ResidentRegion> resident);
    void release_all_but_admitted();

    RegionCache& cache_;
    std::vector<std::shared_ptr<const ResidentRegion>> held_;
    std::vector<uint32_t> held_regions_;
    Site admitted_ = kNoSite;
    uint64_t evictions_ = 0;
    uint64_t releases_ = 0;
  };

  // Large masks are read through `pages`, or held whole if that is null.
  RegionCache(const SceneIndex& scene, const BlobSource& blobs, std::shared_ptr<RegionPool> pool,
              PageCache* pages = nullptr);
  RegionCache(const SceneIndex& scene, const BlobSource& blobs, uint64_t budget,
              PageCache* pages = nullptr)
      : RegionCache(scene, blobs, std::make_shared<RegionPool>(budget), pages) {}
  ~RegionCache();

  // Whether the pool has evicted everything that is as old as this cache's last use.
  bool is_cold() const;
  // The bytes of evicted regions that were read again, since the count was last reset.
  uint64_t reread_bytes() const { return reread_bytes_; }
  void reset_reread_bytes() { reread_bytes_ = 0; }

  bool is_resident(uint32_t region) const { return entries_[region].is_resident; }
  // Reads a region before any ray needs it.
  void read_ahead(uint32_t region) { get(region); }

  // The top for the rays of all threads, or null. See TopKeeper.
  std::shared_ptr<const TreeTop> top() const { return top_keeper_.top(); }
  void update_top(std::span<const RegionVisits> visits, const Traffic& traffic,
                  RegionFinder& regions) {
    top_keeper_.update(visits, traffic, regions, pool_->largest_budget_);
  }
  void drop_top() { top_keeper_.drop(); }

  using Read = std::function<Bytes(const BlobId&)>;
  // Loads a region that the caller keeps, outside the budget. It shares any companions in memory.
  // Its masks are whole, so it needs nothing from the disk afterwards.
  std::shared_ptr<const ResidentRegion> load(uint32_t region, const Read& read) {
    return load(region, read, nullptr);
  }
  // Counts these companions against the budget, once each, even while no cached region uses them.
  // They are the ones that the caller's own regions keep in memory.
  void charge_for(std::vector<uint32_t> assets);

 private:
  friend class RegionPool;

  struct Entry {
    std::mutex loading;
    std::shared_ptr<const ResidentRegion> region;  // This and the next are guarded by the pool.
    uint64_t last_use = 0;
    std::atomic<bool> is_resident = false;  // So that to miss it takes no lock.
  };

  // Null if it is not in memory.
  std::shared_ptr<const ResidentRegion> find(uint32_t region);
  std::shared_ptr<const ResidentRegion> get(uint32_t region);
  Bytes read_sized(const BlobId& id, uint64_t bytes, const Read& read) const;
  std::shared_ptr<const ResidentRegion> load(uint32_t region, const Read& read, PageCache* pages);
  std::shared_ptr<const Companion> get_companion(uint32_t asset, const Read& read,
                                                 PageCache* pages);
  Region::Settle settling() const;
  void account(uint32_t region, int change);
  void account_companions(std::span<const uint32_t> assets, int change);

  const SceneIndex& scene_;
  const BlobSource& blobs_;
  const std::shared_ptr<RegionPool> pool_;
  PageCache* const pages_;

  std::vector<Entry> entries_;
  std::vector<uint32_t> companion_users_;
  std::vector<uint32_t> charged_assets_;
  uint64_t last_use_ = 0;
  std::atomic<uint64_t> evictions_ = 0;
  std::atomic<uint64_t> reread_bytes_ = 0;

  TopKeeper top_keeper_{scene_};
};

}  // namespace ferry
