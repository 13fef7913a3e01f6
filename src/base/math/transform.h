#pragma once

#include <optional>

#include "base/math/vector.h"

namespace ferry {

// A 3 x 3 matrix, held as its columns: the images of the three axes.
template <typename T>
struct Matrix3 {
  Vec3<T> x{1, 0, 0};
  Vec3<T> y{0, 1, 0};
  Vec3<T> z{0, 0, 1};

  constexpr Vec3<T> operator*(Vec3<T> v) const { return x * v.x + y * v.y + z * v.z; }
  constexpr Matrix3 operator*(const Matrix3& m) const {
    return {*this * m.x, *this * m.y, *this * m.z};
  }
  constexpr Vec3<T> transposed_times(Vec3<T> v) const { return {dot(x, v), dot(y, v), dot(z, v)}; }
  constexpr T determinant() const { return dot(x, cross(y, z)); }

  // Not finite if the matrix is singular.
  constexpr Matrix3 inverse() const {
    const T scale = 1 / determinant();
    const Vec3<T> a = cross(y, z) * scale;
    const Vec3<T> b = cross(z, x) * scale;
    const Vec3<T> c = cross(x, y) * scale;
    return {{a.x, b.x, c.x}, {a.y, b.y, c.y}, {a.z, b.z, c.z}};
  }

  friend bool operator==(const Matrix3&, const Matrix3&) = default;
};

using Matrix3f = Matrix3<float>;
using Matrix3d = Matrix3<double>;

template <typename T>
constexpr Matrix3<DoubleOf<T>> to_double(const Matrix3<T>& m) {
  return {to_double(m.x), to_double(m.y), to_double(m.z)};
}
constexpr Matrix3f to_float(const Matrix3d& m) {
  return {to_float(m.x), to_float(m.y), to_float(m.z)};
}
template <typename T>
bool is_finite(const Matrix3<T>& m) {
  return is_finite(m.x) && is_finite(m.y) && is_finite(m.z);
}

// An affine map in double precision, for the work that comes before anything is rounded to float.
struct Transform {
  Matrix3d linear;
  Vec3d translation;

  static Transform translate(Vec3d offset) { return {{}, offset}; }
  static Transform scale(Vec3d s) { return {{{s.x, 0, 0}, {0, s.y, 0}, {0, 0, s.z}}, {}}; }
  // Counter-clockwise, seen from the tip of the axis.
  static Transform rotate(double degrees, Vec3d axis);

  Vec3d point(Vec3d p) const { return linear * p + translation; }
  Vec3d vector(Vec3d v) const { return linear * v; }
  bool mirrors() const { return linear.determinant() < 0; }
  std::optional<Transform> inverse() const;

  // Applies `first`, then this.
  Transform operator*(const Transform& first) const {
    return {linear * first.linear, point(first.translation)};
  }
  friend bool operator==(const Transform&, const Transform&) = default;
};

}  // namespace ferry
