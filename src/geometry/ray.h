#pragma once

#include "base/hash.h"
#include "base/vector.h"

namespace ferry {

struct Ray {
  Vec3f origin;
  Vec3f direction;
};

// Names one triangle of one instance, whatever region it lands in. It folds (instance, mesh, index)
// into 64 bits so that a ray can carry it. Mesh and instance ids are hashes that survive edits
// elsewhere in the scene; geometry that is not instanced has instance zero.
using TriangleId = uint64_t;

// The factor keeps instance a of mesh b apart from instance b of mesh a.
constexpr TriangleId triangle_id(uint64_t instance, uint64_t mesh, uint32_t index) {
  return 3 * scramble(instance) + scramble(mesh) + index;
}

// A point on a surface, and how far along its normal a float origin must be to lie clear of it.
struct SurfacePoint {
  Vec3d position;
  Vec3f normal;  // Geometric, of unit length.
  float clearance = 0;

  // A ray that cannot meet this surface again at its start.
  Ray spawn(Vec3f direction) const {
    const double offset = dot(direction, normal) < 0 ? -clearance : clearance;
    return {to_float(position + to_double(normal) * offset), direction};
  }
};

// Four times what rounding `position` to float can move it along `normal`, and a little for the
// double-precision arithmetic on a shape of this size.
inline float clearance_at(Vec3d position, Vec3f normal, double size) {
  return static_cast<float>(dot(abs(position), abs(to_double(normal))) * 0x1p-22 + size * 0x1p-32);
}

}  // namespace ferry
