#pragma once

#include <numeric>
#include <vector>

#include "base/error.h"
#include "geometry/moving_instance.h"
#include "render/cast/cursor.h"
#include "render/path/impossible_ray.h"
#include "render/path/path.h"

// This file has the state that a ray carries from the region that lists some instances to the
// workers that hold the parts of their prototypes. See journal/instances.md.
namespace ferry {

// All that is needed to search the parts of an instance's prototype, and to shade a hit in them.
// However deeply it is nested, its pose leads from the world, and is that of the ray's time.
struct CarriedInstance {
  static constexpr uint32_t kCut = ~0U;

  Ray in_object_space(const Ray& ray) const { return pose.in_object_space(ray, excess); }

  uint64_t id = 0;
  Box bounds;  // In the world. They may be left empty, and are if it is nested.
  Pose pose;
  Vec3f excess;
  // If its prototype is whole, its place among the instances of the region that lists it.
  uint32_t place = kCut;
  Flow flow{};  // Only for a ray that needs it.
};

// What a ray has still to search in one space, which is the world or one instance: a site, and then
// those that come after it, as in Cursor.
struct Errand {
  static constexpr uint32_t kWholeSite = ~0U;
  // A ray sets this many instances aside before it leaves. Each saves a hop back to the region that
  // lists it if the ray needs it, and costs about 90 bytes a hop.
  static constexpr size_t kMostByChoice = 4;
  // It may need one more for each level, or it could not get on.
  static constexpr size_t kMost = kMostByChoice + kMaxInstanceDepth + 3;

  bool is_partly_done() const { return place != kWholeSite; }
  bool needs_site(float distance) const { return entry <= inside.unclamped_limit(distance); }
  bool needs_later_sites(float distance) const {
    return clear != kInfinity && clear <= inside.unclamped_limit(distance);
  }
  // Whether it may still find a hit at or before this distance.
  bool is_within(float distance) const {
    return !inside.empty() && inside.near <= distance &&
           (needs_site(distance) || needs_later_sites(distance));
  }

  Site site = kNoSite;
  float clear = kInfinity;
  float entry = 0;  // Nothing that is left of the site is nearer.
  // All may have been searched but the site's cut instances from (entry, place) on.
  uint32_t place = kWholeSite;
  uint8_t depth = 0;  // How many instances it lies within.
  // It stands for the whole instance, and `site` is any part of that. Such an errand never travels.
  bool is_unstarted = false;
  Interval inside = {0, kInfinity};  // Where the ray is within the bounds of all those instances.
  CarriedInstance instance{};
};

using Errands = std::vector<Errand>;

// One tracer's table of carried instances and errands. A Hit or a Cursor names its entry by number,
// so that rays which meet no cut prototype pay nothing for them.
class CarriedInstances {
 public:
  // Adds the instance of a hit, which stays until `forget_hits` or `clear`.
  uint32_t add(const CarriedInstance& instance) {
    of_hits_.push_back(instance);
    return static_cast<uint32_t>(of_hits_.size() - 1);
  }
  // Returns null unless the hit is in a part, or in an instance that moves. Throws Failure if its
  // instance is not in the table.
  const CarriedInstance* instance_of(const Hit& hit, const SceneMap& map) const {
    if (!hit.is_primitive() || hit.site >= map.region_count()) return nullptr;
    const bool is_carried = hit.placement == Hit::Placement::kCarried;
    const bool is_in_part = map.is_part(hit.site);
    if (!is_carried && !is_in_part) return nullptr;
    if (!is_carried || hit.instance >= of_hits_.size() ||
        (!is_in_part && of_hits_[hit.instance].place == CarriedInstance::kCut))
      throw ImpossibleRay("a ray's hit lacks its instance");
    return &of_hits_[hit.instance];
  }

  // These stay until they are removed.
  uint32_t add(std::span<const Errand> errands) {
    if (free_.empty()) {
      free_.push_back(static_cast<uint32_t>(errands_.size()));
      errands_.emplace_back();
    }
    const uint32_t number = free_.back();
    free_.pop_back();
    errands_[number].assign(errands.begin(), errands.end());
    return number;
  }
  std::span<const Errand> errands_of(const Cursor& cursor) const {
    if (cursor.errands == Cursor::kNoErrands) return {};
    return errands_[cursor.errands];
  }
  void remove_errands_of(const Cursor& cursor) {
    if (cursor.errands != Cursor::kNoErrands) free_.push_back(cursor.errands);
  }

  void forget_hits() { of_hits_.clear(); }
  // The lists keep their memory.
  void clear() {
    of_hits_.clear();
    free_.resize(errands_.size());
    std::iota(free_.rbegin(), free_.rend(), 0);
  }
  size_t memory() const {
    size_t bytes = allocated_bytes(of_hits_, errands_, free_);
    for (const Errands& list : errands_) bytes += allocated_bytes(list);
    return bytes;
  }

 private:
  std::vector<CarriedInstance> of_hits_;
  std::vector<Errands> errands_;
  std::vector<uint32_t> free_;
};

}  // namespace ferry
