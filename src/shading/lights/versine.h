#pragma once

#include "base/math/elementary.h"
#include "base/math/vector.h"

// An angle's versine is 1 - cos. It stays accurate for narrow cones, whose cosine rounds to one.
namespace ferry {

inline float versine_of_degrees(double degrees) {
  return static_cast<float>(2 * square(elementary::sin_cos_turns(degrees / 720).sin));
}

// Of unit vectors.
template <Real T>
T versine_between(Vec3<T> a, Vec3<T> b) {
  return min(T(2), length_squared(a - b) / 2);
}

}  // namespace ferry
