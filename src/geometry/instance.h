#pragma once

#include <optional>

#include "base/math/transform.h"
#include "base/name_id.h"
#include "geometry/slab.h"

namespace ferry {

// An instance's transform and name, which is all that shading a hit needs to know of it.
struct Pose {
  Matrix3f to_object;
  Vec3f position;
  NameKey object = 0;  // If zero, its triangles keep the object names of the prototype.

  // The direction is not normalised, so that distances mean the same in both spaces.
  Ray in_object_space(const Ray& ray) const {
    return {to_object * (ray.origin - position), to_object * ray.direction};
  }

  // The inverse of the rounded matrix that rays really go through.
  Transform to_world() const { return {to_double(to_object).inverse(), to_double(position)}; }
};

// One placement of a prototype. Its triangles are always tested in object space, by a ray that
// must also pass `bounds`, and the distance is clamped into `bounds`. Nothing here depends on how
// the scene or the prototype is cut into regions.
struct Instance {
  uint64_t id;         // Not zero.
  uint64_t prototype;  // Its key.
  Box bounds;          // In the world, padded.
  Pose pose;

  // Returns nothing if `to_world` is singular, or puts the prototype out of range. `object_bounds`
  // is the union of the own boxes (triangle.h) of the prototype's triangles.
  static std::optional<Instance> place(uint64_t id, uint64_t prototype, const Box& object_bounds,
                                       const Transform& to_world);
};
static_assert(sizeof(Instance) == 96);

}  // namespace ferry
