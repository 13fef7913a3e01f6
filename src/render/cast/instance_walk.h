#pragma once

#include "render/cast/carried_instances.h"
#include "scene/itinerary.h"
#include "scene/region.h"

namespace ferry {

// Takes one ray through the instances of cut prototypes that one region lists, front to back, and
// through the parts of each. It names the regions that it needs, and the caller searches them.
//
// A part that is on another worker does not stop the walk at once. The walk sets that crossing
// aside and goes on, until it has as many as a ray can carry. So the ray does all that it can
// before it leaves, and then goes from holder to holder without returning to the region. The order
// of the searches cannot change the least hit.
//
// It goes in steps, each of which reads what the one before has prefetched, so that a caller can
// interleave rays. The map and the ray must outlive the walk.
class InstanceWalk {
 public:
  enum class Need : uint8_t {
    kStep,
    kPart,     // Search `crossing().part`, or call `set_aside`. Then step again.
    kList,     // Call `open_list` with the region, or take the ray there with `pending()`.
    kToLeave,  // Take the ray to the first of the crossings in `pending()`.
    kNothing,
  };

  // It passes over the instance whose id is `searched`.
  void start(const SceneMap& map, const TriangleRay& ray, uint64_t searched, const Region& region);
  // The crossings' parts must be regions of the map.
  void resume(const SceneMap& map, const TriangleRay& ray, uint64_t searched,
              const PendingInstances& pending);
  // Only for this one instance, whose prototype has that tree.
  void start(const SceneMap& map, const TriangleRay& ray, const CarriedInstance& instance,
             uint32_t tree);

  // The limit is the distance of the best hit so far. It may only fall.
  Need step(float limit);

  const Crossing& crossing() const { return crossing_; }
  // The ray in the object space of that crossing.
  const TriangleRay& aim_at_part();
  void set_aside();

  void open_list(const Region& region);
  // The region may be evicted now. The walk will ask for it again if it has to.
  void close_list() { region_ = nullptr; }

  const PendingInstances& pending() const { return pending_; }

 private:
  enum class Phase : uint8_t {
    kBetween,
    kAtListNode,
    kAtInstance,
    kAtCarriedPart,
    kAtOwnInstance,
    kInPrototype
  };
  // In the list's queue. At one distance nodes come first, so instances come in order of place.
  static constexpr uint32_t kToInstance = 1U << 31;

  Need choose_crossing(float limit);
  Need choose_in_list(float limit);
  Need conclude(float limit);
  void open_list_node(float limit);
  bool enter_instance(float limit);
  void rejoin_prototype(float limit);
  Need step_in_prototype(float limit);

  const SceneMap* map_ = nullptr;
  const TriangleRay* ray_ = nullptr;
  uint64_t searched_ = 0;
  Phase phase_ = Phase::kBetween;

  // The crossings that came with the ray are tried from `next_carried_` to `carried_count_`.
  // Those that are set aside fill the same slots from the front.
  PendingInstances pending_;
  uint32_t next_carried_ = 0;
  uint32_t carried_count_ = 0;

  const Region* region_ = nullptr;  // Null unless its list is open.
  InstanceCursor list_start_;       // What comes before this was done when the list was opened.
  StepQueue::Step list_step_{};
  StepQueue list_steps_;

  Crossing crossing_;
  TriangleRay object_ray_;
  Itinerary parts_;
};

}  // namespace ferry
