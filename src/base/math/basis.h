#pragma once

#include "base/math/vector.h"

namespace ferry {

// A right-handed orthonormal basis. In its local coordinates the normal is +z.
template <typename T>
struct BasisOf {
  Vec3<T> tangent;
  Vec3<T> bitangent;
  Vec3<T> normal;

  // Frisvad's construction, with the sign that Duff et al. (2017) add to keep it accurate.
  static BasisOf around(Vec3<T> n) {
    const T sign = copysign(T(1), n.z);
    const T a = -1 / (sign + n.z);
    const T b = n.x * n.y * a;
    return {{1 + sign * n.x * n.x * a, sign * b, -sign * n.x}, {b, sign + n.y * n.y * a, -n.y}, n};
  }

  Vec3<T> to_local(Vec3<T> v) const { return {dot(v, tangent), dot(v, bitangent), dot(v, normal)}; }
  Vec3<T> to_world(Vec3<T> v) const { return tangent * v.x + bitangent * v.y + normal * v.z; }
};

using Basis = BasisOf<float>;

}  // namespace ferry
