#include "base/math/transform.h"

#include "base/math/elementary.h"

namespace ferry {

Transform Transform::rotate(double degrees, Vec3d axis) {
  const Vec3d a = normalize(axis);
  const elementary::SinCos<double> angle = elementary::sin_cos_turns(degrees / 360);
  const auto turn = [&](Vec3d v) {
    return v * angle.cos + cross(a, v) * angle.sin + a * (dot(a, v) * (1 - angle.cos));
  };
  return {{turn({1, 0, 0}), turn({0, 1, 0}), turn({0, 0, 1})}, {}};
}

std::optional<Transform> Transform::inverse() const {
  const Matrix3d inverted = linear.inverse();
  if (!is_finite(inverted)) return std::nullopt;
  return Transform{inverted, -(inverted * translation)};
}

}  // namespace ferry
