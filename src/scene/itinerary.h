#pragma once

#include <vector>

#include "geometry/triangle.h"
#include "scene/scene_map.h"
#include "scene/step_queue.h"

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
  struct InstanceNode {
    uint32_t instance;
    uint32_t node;
  };

  void open_in_world(uint32_t node, float entry, float limit);
  void open_in_instance(InstanceNode place, float entry, float limit);

  const SceneMap* map_ = nullptr;
  const TriangleRay* ray_ = nullptr;
  StepQueue steps_;
  std::vector<uint32_t> due_ = std::vector<uint32_t>(64);  // World nodes that skip the queue.
  std::vector<InstanceNode> instance_nodes_;
  std::vector<Site> visited_;
};

}  // namespace ferry
