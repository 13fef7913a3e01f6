#pragma once

#include "base/hash.h"
#include "base/math/vector.h"

namespace ferry {

template <Real T>
struct RayOf {
  Vec3<T> origin;
  Vec3<T> direction;
};
using Ray = RayOf<float>;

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

  // A ray that cannot meet this surface again at its start.
  RayOf<T> spawn(Vec3<T> direction) const {
    const T offset = select(dot(direction, normal) < 0, -clearance, clearance);
    return {to_float(position + to_double(normal) * to_double(offset)), direction};
  }
};
using SurfacePoint = SurfacePointOf<float>;

// Four times what rounding `position` to float can move it along `normal`, and a little for the
// double-precision arithmetic on a shape of this size.
template <Real T>
T clearance_at(Vec3<DoubleOf<T>> position, Vec3<T> normal, DoubleOf<T> size) {
  return to_float(dot(abs(position), abs(to_double(normal))) * 0x1p-22 + size * 0x1p-32);
}

}  // namespace ferry
