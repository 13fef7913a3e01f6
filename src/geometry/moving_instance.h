#pragma once

#include "geometry/course.h"
#include "geometry/instance.h"

namespace ferry {

// How fast the points of an instance go at one time, in lengths for the whole shutter.
struct Flow {
  // The offset is from the pose's position.
  Vec3f at(Vec3f offset) const { return velocity + gradient * offset; }

  Vec3f velocity;
  Matrix3f gradient{{}, {}, {}};
};

// Takes an instance through one span. It is there only during that, and a ray must then pass the
// blend of `bounds` too.
struct InstanceMotion {
  // Makes an instance, as it was stored, what it is at that time. Its bounds become empty if it is
  // not there, or is flat for the instant.
  void move(Instance& instance, float time) const;
  // The pose is the one that `move` gave.
  Flow flow(const Pose& pose, float time) const;

  PoseChange change;  // Its span says whether the instance moves at all.
  MovingBox bounds;
  uint32_t is_wide = 0;  // If so, its poses have an excess.
  uint32_t unused = 0;
};
static_assert(sizeof(InstanceMotion) == 136);

// Its pose is that at the start of its span, and its bounds hold it for the whole span.
struct MovingInstance : Instance {
  // The spans of one instance differ in their ids, and these convert.
  static uint64_t id_in(TimeSpan span, uint64_t id) { return id + uint64_t{2} * span.number; }
  static uint64_t id_outside(TimeSpan span, uint64_t id) { return id - uint64_t{2} * span.number; }

  // As Instance::place, for one that has been placed at the start of its span.
  static std::optional<MovingInstance> of(const Instance& start, const PoseChange& change,
                                          const Box& object_bounds, bool is_wide = false);
  // They cover the rounding of a pose, and of a ray in object space.
  static MovingBox bounds_of(const SweptBox& swept, const PoseChange& change);

  InstanceMotion motion;
};
static_assert(sizeof(MovingInstance) == 248);

}  // namespace ferry
