#pragma once

#include "base/vector.h"

namespace ferry {

// A right-handed orthonormal basis. In its local coordinates the normal is +z.
struct Basis {
  Vec3f tangent;
  Vec3f bitangent;
  Vec3f normal;

  // Frisvad's construction, with the sign that Duff et al. (2017) add to keep it accurate.
  static Basis around(Vec3f n) {
    const float sign = std::copysign(1.0f, n.z);
    const float a = -1 / (sign + n.z);
    const float b = n.x * n.y * a;
    return {{1 + sign * n.x * n.x * a, sign * b, -sign * n.x}, {b, sign + n.y * n.y * a, -n.y}, n};
  }

  Vec3f to_local(Vec3f v) const { return {dot(v, tangent), dot(v, bitangent), dot(v, normal)}; }
  Vec3f to_world(Vec3f v) const { return tangent * v.x + bitangent * v.y + normal * v.z; }
};

}  // namespace ferry
