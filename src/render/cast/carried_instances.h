#pragma once

#include <vector>

#include "base/error.h"
#include "render/path/impossible_ray.h"
#include "render/path/path.h"
#include "scene/step_queue.h"

// This file has the state that a ray carries from the region that lists some instances to the
// workers that hold the parts of their prototypes. See journal/instances.md.
namespace ferry {

// All that is needed to search the parts of an instance's prototype, and to shade a hit in them.
struct CarriedInstance {
  static CarriedInstance of(const Instance& instance) {
    return {instance.id, instance.bounds, instance.pose, instance.excess};
  }

  Ray in_object_space(const Ray& ray) const { return pose.in_object_space(ray, excess); }

  uint64_t id = 0;
  Box bounds;
  Pose pose;
  Vec3f excess;
};

// One ray's passage through one instance of a cut prototype.
struct Crossing {
  CarriedInstance instance;
  // The first part that the ray has not searched, and the distance at which it enters that.
  Site part = kNoSite;
  float entry = 0;
  Interval inside{};  // Where the ray is within the bounds. It is worked out again after a hop.

  // Whether any part that is still to be searched could lie at or before `limit`.
  bool is_within(float limit) const {
    return inside.near <= min(inside.far, limit) && entry <= inside.unclamped_limit(limit);
  }
};

// A place in the order in which a ray meets the cut instances of one region.
struct InstanceCursor {
  static constexpr uint32_t kEnd = ~0U;

  float entry = 0;
  uint32_t place = kEnd;  // In the region's list.

  bool is_within(float limit) const { return place != kEnd && entry <= limit; }
  friend auto operator<=>(const InstanceCursor&, const InstanceCursor&) = default;
};

// What a ray has still to do among the cut instances of one region.
struct PendingInstances {
  // Each one saves a hop back to the region if the ray needs it, and costs 92 bytes a hop.
  static constexpr uint32_t kMaxCrossings = 4;

  std::span<const Crossing> crossings() const { return {slots.data(), count}; }

  uint32_t count = 0;
  bool is_unstarted = false;  // Its one crossing names any part of the prototype. It never travels.
  InstanceCursor rest;        // The first instance that is neither done nor among the crossings.
  std::array<Crossing, kMaxCrossings> slots;
};

// One tracer's table of carried and pending instances. A Hit or a Cursor names its entry by number,
// so that rays which meet no cut prototype pay nothing for them.
class CarriedInstances {
 public:
  // Adds the instance of a hit, which stays until `forget_hits` or `clear`.
  uint32_t add(const CarriedInstance& instance) {
    of_hits_.push_back(instance);
    return static_cast<uint32_t>(of_hits_.size() - 1);
  }
  // Returns null unless the hit is in a part. Throws Failure if its instance is not in the table.
  const CarriedInstance* instance_of(const Hit& hit, const SceneMap& map) const {
    if (!hit.is_primitive() || hit.site >= map.region_count() || !map.is_part(hit.site))
      return nullptr;
    if (hit.placement != Hit::Placement::kCarried || hit.instance >= of_hits_.size())
      throw ImpossibleRay("a ray's hit lacks its instance");
    return &of_hits_[hit.instance];
  }

  // These stay until they are removed.
  uint32_t add(const PendingInstances& pending) {
    if (free_.empty()) {
      pending_.push_back(pending);
      return static_cast<uint32_t>(pending_.size() - 1);
    }
    const uint32_t number = free_.back();
    free_.pop_back();
    pending_[number] = pending;
    return number;
  }
  const PendingInstances& pending(uint32_t number) const { return pending_[number]; }
  void remove(uint32_t number) { free_.push_back(number); }

  void forget_hits() { of_hits_.clear(); }
  void clear() {
    of_hits_.clear();
    pending_.clear();
    free_.clear();
  }

 private:
  std::vector<CarriedInstance> of_hits_;
  std::vector<PendingInstances> pending_;
  std::vector<uint32_t> free_;
};

}  // namespace ferry
