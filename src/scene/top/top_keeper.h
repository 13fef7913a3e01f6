#pragma once

#include <mutex>

#include "scene/region_finder.h"
#include "scene/scene_index.h"
#include "scene/top/tree_top.h"
#include "scene/visit_counter.h"

namespace ferry {

// What a caster tells of its rays, besides their visits.
struct Traffic {
  uint64_t detours = 0;            // The times that a ray went by the map for want of a better top.
  std::vector<RaySegment> rays{};  // An even sample.
};

// Keeps a top that suits a scene's recent visits. It builds a new one once the rays have lost as
// much time by the old one as that takes, so a short frame builds next to nothing. Time is counted
// in visits, so nothing is forgotten between frames.
//
// Safe on any thread. One of the threads that trace does the building, and no other waits for it.
class TopKeeper {
 public:
  // The scene must outlive it.
  explicit TopKeeper(const SceneIndex& scene) : scene_(scene), visits_(scene.regions().size()) {}

  // Null until the first is built.
  std::shared_ptr<const TreeTop> top() const;

  // Takes note of both, and builds a top if that is now paid for. A top takes about a fiftieth of
  // `memory` at most, and four times as much while it is built.
  void update(std::span<const RegionVisits> visits, const Traffic& traffic, RegionFinder& regions,
              uint64_t memory);
  void drop();

 private:
  struct Visits {
    uint32_t recent = 0;
    float foreseen = 0;  // The region's share of all the recent ones when the top was built.
    float since = 0;     // Those since then.
  };

  // The mutex must be held for these.
  void note(std::span<const RegionVisits> visits, const Traffic& traffic);
  void foresee_recent_visits();
  double price() const;
  std::vector<RegionVisits> hottest() const;

  const SceneIndex& scene_;

  mutable std::mutex mutex_;
  std::shared_ptr<const TreeTop> top_;
  std::vector<Visits> visits_;  // For each region.
  uint64_t recent_visits_ = 0;
  double visits_since_ = 0;
  std::vector<RaySegment> rays_;  // An even sample of the recent ones.
  uint64_t rays_seen_ = 0;
  double credit_ = 0;  // In detours.
  bool is_building_ = false;
};

}  // namespace ferry
