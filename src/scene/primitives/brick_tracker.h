#pragma once

#include "base/math/elementary.h"
#include "base/math/lanes.h"
#include "scene/primitives/leaf_ray.h"
#include "scene/region.h"

namespace ferry {

// Steps through a ray's tentative collisions with the bricks that a region has of one macrocell.
//
// The ray *leaps* under the macrocell's majorant. From where it lands it *walks* to the end of that
// brick under the brick's own majorant, and then leaps again. So a thin volume takes few leaps, and
// a dense one at most one for each brick. Where a leap lands depends neither on the ray's limit nor
// on which bricks are there, so every region finds the same collisions in those that it has.
class BrickTracker {
 public:
  // `rate` is for a unit of the field and of length.
  BrickTracker(const Region& region, const RegionMacrocell& cell, const LeafRay& ray, float rate)
      : region_(region),
        cell_(cell),
        ray_(ray),
        rate_(rate),
        leap_state_(ray.traits.seed + ray.instance * (2 * uint64_t{cell.key} + 1) +
                    cell.key * 0xd1342543de82ef95) {
    static_assert(kMacrocellSide == kLaneCount);
    alignas(32) static constexpr std::array<PerLane<float>, 2> kExitPlanes = {
        {{1, 2, 3, 4, 5, 6, 7, 8}, {7, 6, 5, 4, 3, 2, 1, 0}}};
    const SlabRay& slab = ray.ray.slab;
    float far = kInfinity;
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const uint32_t side = slab.near_side[axis];
      const auto distance_to = [&](auto plane) {
        return (plane * cell.brick_size + cell.lower[axis] - slab.origin[axis]) *
               slab.near_scale[axis];
      };
      exits_[axis] = distance_to(Floats(_mm256_load_ps(kExitPlanes[side].data())));
      brick_end_ = max(brick_end_, distance_to(to_float(side * kMacrocellSide)));
      far = min(far, exits_[axis][kMacrocellSide - 1]);
      end_ = min(end_, exits_[axis][cell.last_layer[side][axis]]);
    }
    mean_leap_ =
        max(1 / (rate * cell.most), (far - brick_end_) * (1 / kMostDepth / kMacrocellSide));
  }

  bool step() { return (walk() || leap()) && distance_ <= ray_.limit; }

  const LeafRay& ray() const { return ray_; }
  uint32_t brick() const { return brick_; }
  float distance() const { return distance_; }
  Vec3f point() const { return ray_.ray.ray.origin + ray_.ray.ray.direction * distance_; }
  // The collision is real if the field is above this.
  float threshold() const { return unit_float(bits_ << 24) * majorant_; }
  uint32_t thread() const { return bits_ & 7; }

 private:
  // It bounds the work. A brick that is denser is thinned to this, and is still as good as opaque.
  static constexpr float kMostDepth = 1 << 14;

  float draw(uint64_t& state) { return unit_float(bits_ = scramble(state += 0x9e3779b97f4a7c15)); }
  // In mean free paths. It is longer than u, so most steps that leave need no logarithm.
  static float step_for(float u) { return max(-elementary::log(1 - u), 0x1p-25f); }

  bool leap() {
    for (;;) {
      const float u = draw(leap_state_);
      if (!(brick_end_ + u * mean_leap_ < end_)) return false;
      distance_ = brick_end_ + max(u, step_for(u)) * mean_leap_;
      if (!(distance_ < end_ && distance_ <= ray_.limit)) return false;
      if (land()) return true;
    }
  }

  // Finds the brick by the planes that the ray has crossed, as a test of its box would.
  bool land() {
    std::array<uint32_t, 3> place;
    brick_end_ = kInfinity;
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const int crossed = std::popcount((exits_[axis] <= distance_).bits() & 0x7f);
      brick_end_ = min(brick_end_, exits_[axis][crossed]);
      place[axis] = crossed ^ ray_.ray.slab.near_side[axis] * (kMacrocellSide - 1);
    }
    const uint64_t layer = cell_.has_brick[place[0]];
    const uint32_t bit = place[1] * kMacrocellSide + place[2];
    if ((layer >> bit & 1) == 0) return false;
    brick_ = cell_.first_brick[place[0]] + std::popcount(_bzhi_u64(layer, bit));
    majorant_ = cell_.most;
    landing_ = distance_;
    walked_ = 0;
    walk_state_ = bits_;
    return true;
  }

  bool walk() {
    if (brick_ == RegionBrick::kNone) return false;
    majorant_ = region_.bricks[brick_].most;
    const float depth = min(kMostDepth, rate_ * majorant_ * (brick_end_ - landing_));
    const float u = draw(walk_state_);
    if (!(walked_ + u < depth)) return false;
    walked_ += step_for(u);
    distance_ = min(brick_end_, landing_ + (brick_end_ - landing_) * (walked_ / depth));
    return walked_ < depth;
  }

  const Region& region_;
  const RegionMacrocell& cell_;
  const LeafRay ray_;
  const float rate_;
  std::array<Floats, 3> exits_;  // Where the ray leaves each layer of bricks, in its own order.
  float end_ = kInfinity;        // The region has no brick beyond it.
  float mean_leap_;
  uint64_t leap_state_;

  uint32_t brick_ = RegionBrick::kNone;
  float landing_ = 0;
  float brick_end_ = 0;  // At first, where the ray enters the macrocell.
  float walked_ = 0;
  uint64_t walk_state_ = 0;

  float distance_ = 0;
  float majorant_ = 0;
  uint64_t bits_ = 0;
};

}  // namespace ferry
