#pragma once

#include <optional>

#include "base/math/transform.h"
#include "base/name_id.h"
#include "geometry/slab.h"

namespace ferry {

// How many instances may lie one within another.
inline constexpr uint32_t kMaxInstanceDepth = 8;

// Takes a fine ray into an instance's space, and rounds nothing on the way.
template <Real T>
RayOf<T> fine_in_object_space(const RayOf<T>& ray, const Matrix3<T>& to_object, Vec3<T> position,
                              Vec3<T> excess) {
  const auto offset =
      to_double(ray.origin) - to_double(position) - (to_double(ray.excess) - to_double(excess));
  return ray_from(to_double(to_object) * offset, to_object * ray.direction, true);
}

// An instance's transform and name, which with its excess is all that shading a hit needs to know
// of it.
struct Pose {
  Matrix3f to_object;
  Vec3f position;
  NameKey object = 0;  // If zero, its triangles keep the object names of the prototype.

  // The direction is not normalised, so that distances mean the same in both spaces.
  Ray in_object_space(const Ray& ray, Vec3f excess) const {
    if (is_fine(ray)) [[unlikely]]
      return fine_in_object_space(ray, to_object, position, excess);
    return {to_object * (ray.origin - position), to_object * ray.direction};
  }

  // The inverse of the rounded matrix that rays really go through.
  Transform to_world(Vec3f excess) const {
    return {to_double(to_object).inverse(), to_double(position) - to_double(excess)};
  }
};

// One placement of a prototype. Its triangles are always tested in object space, by a ray that
// must also pass `bounds`, and the distance is clamped into `bounds`. Nothing here depends on how
// the scene or the prototype is cut into regions.
struct StoredInstance {
  uint64_t id;         // Not zero.
  uint64_t prototype;  // Its key.
  Box bounds;          // In the world or its nest, padded.
  Pose pose;
};
static_assert(sizeof(StoredInstance) == 96);

// Blobs keep the excess apart, so that it costs nothing in a scene that is not wide.
struct Instance : StoredInstance {
  Vec3f excess;  // What rounding added to the pose's position, in a wide scene. Else zero.
  uint32_t unused = 0;

  // Returns nothing if `to_world` is singular, or puts the prototype out of range. `object_bounds`
  // is the union of the own boxes (triangle.h) of the prototype's triangles.
  static std::optional<Instance> place(uint64_t id, uint64_t prototype, const Box& object_bounds,
                                       const Transform& to_world, bool is_wide = false);
};
static_assert(sizeof(Instance) == 112);

}  // namespace ferry
