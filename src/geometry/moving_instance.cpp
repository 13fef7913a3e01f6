#include "geometry/moving_instance.h"

namespace ferry {

void InstanceMotion::move(Instance& instance, float time) const {
  if (!change.span.moves()) return;
  if (!change.span.holds(time)) {
    instance.bounds = {};
    return;
  }
  const float weight = change.span.weight(time);
  instance.bounds = bounds.at(weight);
  Pose& pose = instance.pose;
  Vec3f shift = change.travel * weight;
  if (change.turns != 0) {
    const Matrix3f swing = change.swing(weight);
    const auto [x, y, z] = one_plus(swing);
    pose.to_object = pose.to_object * Matrix3f{{x.x, y.x, z.x}, {x.y, y.y, z.y}, {x.z, y.z, z.z}};
    shift += swing * change.arm;
  }
  if (change.growth != PoseChange::kNoGrowth) {
    const Matrix3f stretch = one_plus(change.growth, weight);
    if (abs(stretch.determinant()) > 0x1p-40f) {
      pose.to_object = stretch.inverse() * pose.to_object;
    } else {
      instance.bounds = {};
    }
  }
  const Vec3d position = to_double(pose.position) - to_double(instance.excess) + to_double(shift);
  pose.position = to_float(position);
  if (is_wide != 0) instance.excess = to_float(to_double(pose.position) - position);
}

Flow InstanceMotion::flow(const Pose& pose, float time) const {
  if (!change.span.moves()) return {};
  const float weight = change.span.weight(time);
  const float spans = change.span.count;
  const Vec3f spin = change.axis * (2 * kPi * change.turns);
  const Matrix3d to_object = to_double(pose.to_object);
  const Matrix3d growth = to_double(change.growth);
  const Matrix3f stretch = to_float(
      to_object.inverse() * one_plus(growth, double{weight}).inverse() * growth * to_object);
  const auto along = [&](Vec3f unit) { return (cross(spin, unit) + stretch * unit) * spans; };
  return {(change.travel + cross(spin, one_plus(change.swing(weight)) * change.arm)) * spans,
          {along({1, 0, 0}), along({0, 1, 0}), along({0, 0, 1})}};
}

MovingBox MovingInstance::bounds_of(const SweptBox& swept, const PoseChange& change) {
  const Vec3d slack = Vec3d{1, 1, 1} * (swept.reach * 0x1p-17 + change.most_shift() * 0x1p-20);
  const auto at_end = [&](size_t end) {
    return padded(
        padded(padded({to_float(swept.lower[end] - slack), to_float(swept.upper[end] + slack)})));
  };
  return {at_end(0), at_end(1)};
}

std::optional<MovingInstance> MovingInstance::of(const Instance& start, const PoseChange& change,
                                                 const Box& object_bounds, bool is_wide) {
  if (!change.is_sound()) return std::nullopt;
  const SweptBox swept({start.pose.to_world(start.excess), change}, object_bounds);
  MovingInstance instance{start, {change, bounds_of(swept, change), is_wide ? 1U : 0U}};
  instance.bounds = instance.motion.bounds.swept();
  for (const Vec3f corner : {instance.bounds.lower, instance.bounds.upper}) {
    if (!is_finite(corner) || max_component(abs(corner)) > 2 * kMaxCoordinate) return std::nullopt;
  }
  return instance;
}

}  // namespace ferry
