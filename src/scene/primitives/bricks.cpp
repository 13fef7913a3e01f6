#include "scene/primitives/bricks.h"

#include "base/math/elementary.h"
#include "base/math/lanes.h"
#include "shading/material/material_overrides.h"

namespace ferry {

// Steps through the tentative collisions of one stretch. Where they are does not depend on the
// ray's limit.
class Bricks::Tracker {
 public:
  // `rate` is for a unit of the field and of length.
  Tracker(const Region& region, Stretch stretch, const LeafRay& ray, float rate)
      : region_(region),
        brick_(region.bricks[stretch.brick]),
        ray_(ray),
        inside_(stretch.inside),
        depth_(min(kMostDepth, rate * brick_.most * (inside_.far - inside_.near))),
        state_(ray.traits.seed + ray.instance * (2 * uint64_t{brick_.index} + 1) +
               brick_.index * 0xd1342543de82ef95) {}

  bool step() {
    bits_ = scramble(state_ += 0x9e3779b97f4a7c15);
    const float u = unit_float(bits_);
    // A step is longer than u, so most that leave a thin brick need no logarithm.
    if (!(gone_ + u < depth_)) return false;
    gone_ += max(-elementary::log(1 - u), 0x1p-25f);
    if (!(gone_ < depth_)) return false;
    distance_ = inside_.clamp(inside_.near + (inside_.far - inside_.near) * (gone_ / depth_));
    return distance_ <= ray_.limit;
  }

  float distance() const { return distance_; }
  Vec3f point() const { return ray_.ray.ray.origin + ray_.ray.ray.direction * distance_; }
  // The collision is real if the field is above this.
  float threshold() const { return unit_float(bits_ << 24) * brick_.most; }
  uint32_t thread() const { return bits_ & 7; }
  float field() const {
    if (brick_.values == RegionBrick::kNone) return brick_.most;
    const float share = region_.brick_values[brick_.values].at(to_lanes(point() - brick_.lower));
    return brick_.least + (brick_.most - brick_.least) * share;
  }

 private:
  // It bounds the work. A brick that is denser is thinned to this, and is still as good as opaque.
  static constexpr float kMostDepth = 1 << 14;

  const Region& region_;
  const RegionBrick& brick_;
  const LeafRay& ray_;
  const Interval inside_;
  const float depth_;  // The tentative collisions that are expected in the whole stretch.
  uint64_t state_;
  uint64_t bits_ = 0;
  float gone_ = 0;
  float distance_ = 0;
};

Bricks::Stretches::Stretches(const Region& region, uint32_t first, uint32_t count,
                             const LeafRay& ray)
    : first_(first) {
  static_assert(offsetof(BrickExtent, size) == sizeof(Vec3f));
  const Record* const bricks = &region.bricks[first];
  const auto pair = [&](uint32_t lane) {
    const auto at = [&](uint32_t i) { return &bricks[min(i, count - 1)].lower.x; };
    return _mm256_loadu2_m128(at(lane + 4), at(lane));
  };
  const Float8 a = pair(0), b = pair(1), c = pair(2), d = pair(3);
  const Point8 lower = Point8::of_pairs(a, b, c, d);
  const Floats size(_mm256_shuffle_ps(_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d), 0xee));

  const SlabRay& slab = ray.ray.slab;
  Floats near = 0;
  Floats far = kInfinity;
  for (int axis = 0; axis < 3; ++axis) {
    const Floats plane(lower.axis[axis]);
    const Floats to_lower = (plane - slab.origin[axis]) * slab.near_scale[axis];
    const Floats to_upper = (plane + size - slab.origin[axis]) * slab.near_scale[axis];
    near = max(near, min(to_lower, to_upper));
    far = min(far, max(to_lower, to_upper));
  }
  near_ = select(Mask::first(count) && near < far, near, kInfinity).native();
  far_ = far.native();
}

VolumeLook Bricks::look(const Region& region, const Record& brick, const MaterialOverrides& shot) {
  const VolumeLook& baked = region.volume_looks[brick.look];
  if (!shot.changes_volumes()) return baked;
  return shot.applied(region.materials[region.surfaces[brick.surface].material].name, baked);
}

Rgb Bricks::tint(const Region& region, const Record& brick, Vec3f point) {
  if (brick.tints == RegionBrick::kNone) return Rgb::gray(1);
  const Float4 place = to_lanes((point - brick.lower) * ((TintChannel::kSide - 1) / brick.size));
  const auto& [red, green, blue] = region.brick_tints[brick.tints];
  return {red.at(place), green.at(place), blue.at(place)};
}

[[gnu::flatten]] float Bricks::first_collision(const Region& region, Stretch stretch,
                                               const LeafRay& ray) {
  const Record& brick = region.bricks[stretch.brick];
  const VolumeLook own = look(region, brick, *ray.traits.volumes);
  Tracker tracker(region, stretch, ray,
                  own.collision_rate(ray.ray.ray.direction) * own.presence_at(ray.traits.time));
  while (tracker.step()) {
    if (tracker.threshold() < brick.least || tracker.threshold() < tracker.field())
      return tracker.distance();
  }
  return 0;
}

[[gnu::flatten]] uint32_t Bricks::cut_threads(const Region& region, Stretch stretch,
                                              const LeafRay& ray, uint32_t cut) {
  const Record& brick = region.bricks[stretch.brick];
  const VolumeLook own = look(region, brick, *ray.traits.volumes);
  const Rgb extinction = own.extinction();
  const float most = max_component(extinction);
  const bool are_apart = ray.traits.has_threads_apart;
  Tracker tracker(region, stretch, ray,
                  most * own.presence_at(ray.traits.time) * (are_apart ? 8.0f : 1.0f));
  while (cut != kAllThreads && tracker.step()) {
    const uint32_t at_risk = (are_apart ? 0x010101U << tracker.thread() : kAllThreads) & ~cut;
    if (at_risk == 0 || tracker.distance() == ray.limit) continue;
    const Rgb here = extinction * tint(region, brick, tracker.point()) * tracker.field();
    const float threshold = tracker.threshold() * most;
    cut |= at_risk & ((threshold < here.r ? 0xffU : 0) | (threshold < here.g ? 0xff00U : 0) |
                      (threshold < here.b ? 0xff0000U : 0));
  }
  return cut;
}

}  // namespace ferry
