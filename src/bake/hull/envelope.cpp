#include "bake/hull/envelope.h"

namespace ferry {

Vec3d Envelope::direction_of(int point) {
  const int face = point / (kSide * kSide);
  Vec3d direction;
  direction[face % 3] = face < 3 ? 1 : -1;
  direction[(face + 1) % 3] = (point / kSide % kSide) * (2.0 / (kSide - 1)) - 1;
  direction[(face + 2) % 3] = (point % kSide) * (2.0 / (kSide - 1)) - 1;
  return direction;
}

double Envelope::reach_along(Vec3d direction) const {
  const Vec3d sizes = abs(direction);
  const double size = max_component(sizes);
  const int axis = sizes.x == size ? 0 : sizes.y == size ? 1 : 2;
  const auto cell_along = [&](int other) {
    const double place = (direction[other % 3] / size + 1) * ((kSide - 1) / 2.0);
    const int cell = place >= 1 ? min(static_cast<int>(place), kSide - 2) : 0;
    return std::pair(cell, place - cell);
  };
  const auto [row, down] = cell_along(axis + 1);
  const auto [column, across] = cell_along(axis + 2);
  const int face = direction[axis] < 0 ? axis + 3 : axis;
  const double* const at = &reaches_[(face * kSide + row) * kSide + column];
  return size * blend(blend(at[0], at[1], across), blend(at[kSide], at[kSide + 1], across), down);
}

void Envelope::add(const Instance& member, const Envelope* inner) {
  static const auto directions = [] {
    std::array<Vec3d, kPoints> all;
    for (int point = 0; point < kPoints; ++point) all[point] = direction_of(point);
    return all;
  }();
  const Transform to_nest = member.pose.to_world(member.excess);
  const Vec3d lower = to_double(member.bounds.lower);
  const Vec3d upper = to_double(member.bounds.upper);
  for (int point = 0; point < kPoints; ++point) {
    const Vec3d direction = directions[point];
    const auto [x, y, z] = max(direction * lower, direction * upper);
    double reach = x + y + z;
    if (inner != nullptr && reach > reaches_[point]) {
      reach = min(reach, dot(to_nest.translation, direction) +
                             inner->reach_along(to_nest.linear.transposed_times(direction)));
    }
    reaches_[point] = max(reaches_[point], reach);
  }
}

void Envelope::add(const Envelope& other) {
  for (size_t point = 0; double& reach : reaches_) reach = max(reach, other.reaches_[point++]);
}

MovingBox Envelope::bounds_along(const Course::Leg& leg, const Box& object_bounds) const {
  const SweptBox swept(leg, object_bounds, [&](const Transform& now) {
    std::pair ends(now.translation, now.translation);
    for (int axis = 0; axis < 3; ++axis) {
      const Vec3d row{now.linear.x[axis], now.linear.y[axis], now.linear.z[axis]};
      ends.first[axis] -= reach_along(-row);
      ends.second[axis] += reach_along(row);
    }
    return ends;
  });
  return MovingInstance::bounds_of(swept, leg.change);
}

Instance Envelope::fitted(Instance instance, const Box& object_bounds) const {
  const MovingBox bounds = bounds_along({instance.pose.to_world(instance.excess)}, object_bounds);
  instance.bounds = intersection(instance.bounds, bounds.from);
  return instance;
}

MovingInstance Envelope::fitted(MovingInstance instance, const Box& object_bounds) const {
  instance.motion.bounds = bounds_along(
      {instance.pose.to_world(instance.excess), instance.motion.change}, object_bounds);
  instance.bounds = instance.motion.bounds.swept();
  return instance;
}

}  // namespace ferry
