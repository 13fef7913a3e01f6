#pragma once

#include <vector>

#include "geometry/triangle.h"
#include "scene/scene_map.h"

namespace ferry {

// The sites that a ray crosses, each once, in the order of (entry distance, site). That order is a
// pure function of the ray and the map, so a ray in flight needs no stack: the next machine works
// it out again, and skips to the site that the ray names. Reuse one for many rays.
class Itinerary {
 public:
  // The map and the ray must outlive the walk.
  void start(const SceneMap& map, const TriangleRay& ray);

  // The next site that the ray enters at or before `limit`, or kNoSite. The limit may only fall.
  Site next(float limit);

 private:
  static constexpr uint32_t kWorld = ~0U;

  // A node to open or a site to visit. At one distance nodes come first, so that every site at
  // that distance is known before the least is chosen.
  struct Step {
    uint64_t order;  // The entry distance's bits; then zero for a node, or one more than the site.
    uint32_t node;
    uint32_t instance;

    float entry() const { return std::bit_cast<float>(static_cast<uint32_t>(order >> 32)); }
  };

  void push(float entry, Site site, uint32_t node, uint32_t instance);
  void open_in_world(const Step& step, float limit);
  void open_in_instance(const Step& step, float limit);

  const SceneMap* map_ = nullptr;
  const TriangleRay* ray_ = nullptr;
  std::vector<Step> steps_;  // The first to take is at the back.
  std::vector<Site> visited_;
};

}  // namespace ferry
