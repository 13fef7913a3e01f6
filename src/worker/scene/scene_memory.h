#pragma once

#include <map>
#include <set>

#include "protocol/memory_budget.h"
#include "worker/reuse/kept_views.h"
#include "worker/scene/loaded_scene.h"

namespace ferry {

// Divides one memory budget among all of a worker's scenes. Indices and frames are paid for first.
// Replicas may take most of what the served regions do not need, and the regions of all scenes
// share the rest. Kept hits borrow up to half of what scenes do not need. Texture pages have a
// share of their own, and borrow most of what is still unused. Scenes with few textures or none
// have the rest of that share for their regions and replicas.
//
// A scene is idle when no job is tracing it, and busy otherwise. An idle scene stays loaded for its
// next job until its regions have been evicted, or the page cache has turned over without it. So it
// only holds memory that the busy scenes have no use for.
class SceneMemory {
 public:
  static constexpr size_t kMaxIdleScenes = 16;

  // The memory that the jobs being traced need.
  struct Demand {
    std::set<std::string> scenes;
    // For their frames and their scenes' indices, whether loaded yet or not, and for reservations.
    uint64_t bytes = 0;
  };

  SceneMemory(const BlobSource& blobs, const MemoryBudget& budget);

  // Makes a scene that `add` can take. Any thread may call this.
  std::shared_ptr<LoadedScene> load(std::shared_ptr<const SceneIndex> index);
  void add(std::shared_ptr<LoadedScene> scene);
  // Returns null if the scene is not loaded.
  std::shared_ptr<LoadedScene> find(const std::string& scene) const;
  const std::set<std::string>& busy_scenes() const { return demand_.scenes; }
  // Whether the texture pages have nearly filled their own share.
  bool are_pages_crowded() const { return pages_.resident_bytes() > budget_.pages / 8 * 7; }
  PageCache& pages() { return pages_; }
  KeptViews& views() { return views_; }

  // Divides the budget again. Call it whenever the demand has changed.
  void divide(Demand demand);
  // Gives the regions and the kept hits what the demand and the replicas leave. Call it when
  // replicas have changed, and as hits are kept.
  void budget_regions();
  // The most that this scene's replicas may take: nearly all that the served regions leave, whether
  // or not those are in memory yet. An idle scene gets only what the busy scenes do not use.
  ReplicaSize room_for_replicas(const LoadedScene& scene) const;

  // What the demand leaves of the budget, with what the scenes cannot use of the pages' share.
  uint64_t room() const;
  // Whether a scene that no job needs yet can be loaded, at little cost to those that are there.
  bool is_half_empty() const;
  // How much may be read of served regions that no ray has needed. They displace nothing, and
  // leave pages up to half of the room to borrow.
  uint64_t room_to_read_ahead() const;
  // How much the demand could rise, at the cost of regions, replicas, pages and idle scenes.
  uint64_t room_to_reserve() const;

  // These three drop only idle scenes, and return true if they dropped any.
  bool drop(const std::string& scene);
  bool drop_least_useful();
  bool drop_all();
  // Lets the page cache grow into memory that scenes have freed. Call it only after
  // give_back_free_memory, because until then the allocator may still hold that memory.
  void lend_to_pages();

 private:
  struct Entry {
    std::shared_ptr<LoadedScene> scene;
    uint64_t all_pages = 0;  // The bytes that they would take.
    // The values of `divisions_` and of the page cache's arrivals when the scene was last busy.
    uint64_t divisions = 0;
    uint64_t page_arrivals = 0;
  };

  // The memory that a group of scenes takes when all their served regions are loaded.
  struct Use {
    size_t scenes = 0;
    uint64_t served = 0;
    uint64_t replicas = 0;
  };

  uint64_t needed_by_pages() const;
  Use use_of(bool idle) const;
  bool is_idle(const std::string& scene) const { return !demand_.scenes.contains(scene); }

  const BlobSource& blobs_;
  const MemoryBudget budget_;
  std::atomic<uint64_t> page_share_ = budget_.pages;  // As of the last `budget_regions`.
  PageCache pages_;
  const std::shared_ptr<RegionPool> regions_;
  std::map<std::string, Entry> scenes_;
  KeptViews views_{budget_.scene};
  Demand demand_;
  uint64_t divisions_ = 0;
};

}  // namespace ferry
