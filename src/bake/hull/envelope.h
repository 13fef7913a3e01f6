#pragma once

#include <array>

#include "geometry/moving_instance.h"

namespace ferry {

// A convex shape that is sure to hold a nest, and unlike its box hardly grows when it is turned. It
// keeps how far the nest reaches toward each point of a grid on a cube. Reach is a convex function
// of the direction, so what is interpolated between those points is never too little.
class Envelope {
 public:
  Envelope() { reaches_.fill(-kInfinity); }

  // `inner` is that of the member's prototype, if that is a nest. One that moves adds its box.
  void add(const Instance& member, const Envelope* inner);
  void add(const MovingInstance& member, const Envelope*) {
    add(static_cast<const Instance&>(member), nullptr);
  }
  void add(const Envelope& other);

  // These give an instance of the nest the bounds that this allows.
  Instance fitted(Instance instance, const Box& object_bounds) const;
  MovingInstance fitted(MovingInstance instance, const Box& object_bounds) const;

 private:
  static constexpr int kSide = 5;
  static constexpr int kPoints = 6 * kSide * kSide;

  static Vec3d direction_of(int point);
  double reach_along(Vec3d direction) const;
  MovingBox bounds_along(const Course::Leg& leg, const Box& object_bounds) const;

  std::array<double, kPoints> reaches_;
};

}  // namespace ferry
