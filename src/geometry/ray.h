#pragma once

#include <array>
#include <bit>

#include "base/hash.h"
#include "base/math/vector.h"

namespace ferry {

// The rays of a wide scene (anchor_grid.h), and those that a triangle reflects, are *fine*: they
// start between floats. Boxes are padded by more than the difference, so they are tested from
// `origin` alone.
template <Real T>
struct RayOf {
  Vec3<T> origin;
  Vec3<T> direction;
  // What rounding added to `origin`. All its bits are zero if, and only if, the ray is not fine.
  Vec3<T> excess{};

  Vec3<DoubleOf<T>> start() const { return to_double(origin) - to_double(excess); }
  // The same ray, in plain floats about that point.
  RayOf about(Vec3<T> anchor) const { return {origin - anchor - excess, direction}; }
};
using Ray = RayOf<float>;

inline bool is_fine(const Ray& ray) {
  const auto [x, y, z] = std::bit_cast<std::array<uint32_t, 3>>(ray.excess);
  return (x | y | z) != 0;
}

// A fine ray that starts on a float has an excess of minus zero.
template <Real T>
RayOf<T> ray_from(Vec3<DoubleOf<T>> start, Vec3<T> direction, bool fine) {
  const Vec3<T> origin = to_float(start);
  return {origin, direction, fine ? -to_float(start - to_double(origin)) : Vec3<T>{}};
}

// The same ray from so much further on.
inline Ray advanced(const Ray& ray, float distance) {
  if (!is_fine(ray)) return {ray.origin + ray.direction * distance, ray.direction};
  return ray_from(ray.start() + to_double(ray.direction) * double{distance}, ray.direction, true);
}

// A fine ray can start this much nearer to a surface than another can.
inline constexpr float kFineness = 0x1p-20f;

// Names one triangle of one instance, whatever region it lands in. It folds (instance, mesh, index)
// into 64 bits so that a ray can carry it. Mesh and instance ids are hashes that survive edits
// elsewhere in the scene; geometry that is not instanced has instance zero.
using TriangleId = uint64_t;

// The factor of 3 keeps instance a of mesh b distinct from instance b of mesh a.
constexpr TriangleId triangle_id(uint64_t instance, uint64_t mesh, uint32_t index) {
  return 3 * scramble(instance) + scramble(mesh) + index;
}

// A point on a surface, and how far along its normal a float origin must be to lie clear of it.
template <Real T>
struct SurfacePointOf {
  Vec3<DoubleOf<T>> position;
  Vec3<T> normal;  // Geometric, of unit length.
  T clearance = 0;
  // A step along the normal may go through another surface. So unless this is zero, a ray that
  // turns back starts so far back along the ray that came, where nothing can be between. See
  // journal/bugs/bounce-steps-through-sharp-fold.md.
  T retreat = 0;
  bool is_thin = false;   // Floats may be too coarse for it, so every ray that leaves it is fine.
  T least_clearance = 0;  // What a fine ray needs.

  // A ray that cannot meet this surface again at its start.
  RayOf<T> spawn(Vec3<T> direction, bool fine = false) const {
    const T offset = select(dot(direction, normal) < 0, -clearance, clearance);
    return ray_from(position + to_double(normal) * to_double(offset), direction, fine || is_thin);
  }
};
using SurfacePoint = SurfacePointOf<float>;

inline constexpr float kClearancePerSize = 0x1p-32f;

// Four times what rounding `position` to float can move it along `normal`, and a little for the
// double-precision arithmetic on a shape of this size.
template <Real T>
T clearance_at(Vec3<DoubleOf<T>> position, Vec3<T> normal, DoubleOf<T> size) {
  return to_float(dot(abs(position), abs(to_double(normal))) * 0x1p-22 +
                  size * double{kClearancePerSize});
}

}  // namespace ferry
