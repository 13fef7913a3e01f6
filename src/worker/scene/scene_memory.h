#pragma once

#include <map>
#include <set>

#include "protocol/memory_budget.h"
#include "scene/page_cache.h"
#include "scene/region_cache.h"
#include "worker/replicas/replica_cache.h"
#include "worker/trace/routes.h"

namespace ferry {

// Regions whose rays go to a worker with an assigned replica, in place of their server.
using RouteOverrides = std::vector<std::pair<uint32_t, WorkerNumber>>;

// What a loaded scene takes before any region is read: its index, and the tables that the caches,
// the routes and the counters of visits keep for each region.
inline uint64_t bytes_when_empty(const SceneIndex& index) {
  constexpr uint64_t kBytesPerRegion = 160;
  return index.resident_bytes() + index.regions().size() * kBytesPerRegion;
}

// A scene that a worker has in memory.
struct LoadedScene {
  LoadedScene(std::shared_ptr<const SceneIndex> scene, const BlobSource& blobs,
              std::shared_ptr<RegionPool> pool, const PageCache& shared_pages)
      : index(std::move(scene)), regions(*index, blobs, std::move(pool)), pages(shared_pages) {}

  const std::shared_ptr<const SceneIndex> index;
  RegionCache regions;
  const PageCache& pages;
  // These are for the loop alone.
  ReplicaCache::Replicas replicas;
  uint64_t served_bytes = 0;   // Of the regions that this worker serves, with their companions.
  uint64_t replica_bytes = 0;  // Without the companions that they share with those regions.
  RouteOverrides route_overrides;
  std::shared_ptr<const Routes> routes;  // Null if they are out of date.
};

// All of a worker's scenes, under one budget. Indices and frames come first. Replicas may take
// most of what the served regions do not need, and the regions of every scene share the rest.
// Texture pages have a share of their own, and borrow most
// of what the scenes have not needed.
//
// A scene whose jobs have ended stays for the next, until it is the least recently used thing
// here: its regions have been evicted, or the page cache has turned over without it. So an idle
// scene only has memory that a busy one has no use for.
class SceneMemory {
 public:
  static constexpr size_t kMaxIdleScenes = 16;

  // What the jobs that are being traced need.
  struct Demand {
    std::set<std::string> scenes;
    uint64_t bytes =
        0;  // Their frames, and their scenes' indices, whether loaded yet or not; and loans.
  };

  SceneMemory(const BlobSource& blobs, const MemoryBudget& budget);

  // On any thread.
  std::shared_ptr<LoadedScene> load(std::shared_ptr<const SceneIndex> index) const;
  void add(std::shared_ptr<LoadedScene> scene);
  // Null if it is not here.
  std::shared_ptr<LoadedScene> find(const std::string& scene) const;
  PageCache& pages() { return pages_; }

  // Call it whenever the demand, or a scene's replicas, have changed.
  void divide(Demand demand);
  // The most that this scene's replicas may take: nearly all that the served regions leave, whether
  // or not those are in memory yet. An idle scene has only what the busy ones do not use.
  ReplicaCache::Size room_for_replicas(const LoadedScene& scene) const;

  // How much the demand could rise, at the cost of regions, pages and idle scenes alone.
  uint64_t room_to_lend() const;

  // These drop only idle scenes, and are true if they dropped any.
  bool drop(const std::string& scene);
  bool drop_least_useful();
  bool drop_all();
  // Pages do not get back what a scene has once used, because the allocator may keep that. Call
  // this once it has been made to give it up.
  void lend_to_pages();

 private:
  struct Entry {
    std::shared_ptr<LoadedScene> scene;
    // When it was last busy, by the count of divisions and of pages.
    uint64_t divisions = 0;
    uint64_t page_arrivals = 0;
  };

  // What the idle scenes, or the busy ones, take when all their served regions are in memory.
  struct Use {
    size_t scenes = 0;
    uint64_t served = 0;
    uint64_t replicas = 0;
  };

  Use use_of(bool idle) const;
  bool is_idle(const std::string& scene) const { return !demand_.scenes.contains(scene); }
  uint64_t room() const { return budget_.scene - min(budget_.scene, demand_.bytes); }
  void budget_regions();

  const BlobSource& blobs_;
  const MemoryBudget budget_;
  PageCache pages_;
  const std::shared_ptr<RegionPool> regions_;
  std::map<std::string, Entry> scenes_;
  Demand demand_;
  uint64_t divisions_ = 0;
};

}  // namespace ferry
