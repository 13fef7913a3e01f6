#pragma once

#include <map>
#include <set>

#include "protocol/memory_budget.h"
#include "worker/scene/loaded_scene.h"

namespace ferry {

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
    // Their frames, and their scenes' indices, whether loaded yet or not. Reservations count too.
    uint64_t bytes = 0;
  };

  SceneMemory(const BlobSource& blobs, const MemoryBudget& budget);

  // On any thread.
  std::shared_ptr<LoadedScene> load(std::shared_ptr<const SceneIndex> index) const;
  void add(std::shared_ptr<LoadedScene> scene);
  // Null if it is not here.
  std::shared_ptr<LoadedScene> find(const std::string& scene) const;
  PageCache& pages() { return pages_; }

  // Call it whenever the demand has changed.
  void divide(Demand demand);
  // Gives the regions what the demand and the replicas leave. Call it when replicas have changed.
  void budget_regions();
  // The most that this scene's replicas may take: nearly all that the served regions leave, whether
  // or not those are in memory yet. An idle scene has only what the busy ones do not use.
  ReplicaSize room_for_replicas(const LoadedScene& scene) const;

  // How much the demand could rise, at the cost of regions, pages and idle scenes alone.
  uint64_t room_to_reserve() const;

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

  const BlobSource& blobs_;
  const MemoryBudget budget_;
  PageCache pages_;
  const std::shared_ptr<RegionPool> regions_;
  std::map<std::string, Entry> scenes_;
  Demand demand_;
  uint64_t divisions_ = 0;
};

}  // namespace ferry
