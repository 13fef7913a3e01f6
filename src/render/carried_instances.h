#pragma once

#include <vector>

#include "base/error.h"
#include "render/path.h"
#include "scene/step_queue.h"

// What a ray takes with it when it leaves the region that lists some instances, for the workers
// that hold the parts of their prototypes. See journal/instances.md.
namespace ferry {

// One ray's passage through one instance of a cut prototype. It is all that is needed to search
// the prototype's parts and to shade a hit in them.
struct Crossing {
  uint64_t instance = 0;  // Its id.
  Pose pose;
  Interval inside{};  // Where the ray is within the instance's bounds.
  // The first part that the ray has not searched, and the distance at which it enters that.
  Site part = kNoSite;
  float entry = 0;

  // Whether anything that is left of it could lie at or before `limit`.
  bool is_within(float limit) const {
    return inside.near <= limit && entry <= inside.unclamped_limit(limit);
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
  // Each one saves a hop back to the region if the ray needs it, and costs 76 bytes a hop.
  static constexpr uint32_t kMaxCrossings = 4;

  std::span<const Crossing> crossings() const { return {slots.data(), count}; }

  uint32_t count = 0;
  InstanceCursor rest;  // The first instance that is neither done nor among the crossings.
  std::array<Crossing, kMaxCrossings> slots;
};

// One tracer's table of these. A Hit or a Cursor names its entry by number, so that the rays which
// meet no cut prototype pay nothing for them.
class CarriedInstances {
 public:
  // A pose stays until `clear`.
  uint32_t add(const Pose& pose) {
    poses_.push_back(pose);
    return static_cast<uint32_t>(poses_.size() - 1);
  }
  // Null unless the hit is in a part. Throws Failure if it is, and has no pose here.
  const Pose* pose_of(const Hit& hit, const SceneMap& map) const {
    if (hit.site >= map.region_count() || !map.is_part(hit.site)) return nullptr;
    if (hit.instance >= poses_.size()) throw Failure("a ray's hit lacks its instance");
    return &poses_[hit.instance];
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

  void clear() {
    poses_.clear();
    pending_.clear();
    free_.clear();
  }

 private:
  std::vector<Pose> poses_;
  std::vector<PendingInstances> pending_;
  std::vector<uint32_t> free_;
};

}  // namespace ferry
