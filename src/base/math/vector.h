#pragma once

#include "base/math/math.h"

namespace ferry {

template <typename T>
struct Vec2 {
  T x = 0;
  T y = 0;

  friend constexpr Vec2 operator+(Vec2 a, Vec2 b) { return {a.x + b.x, a.y + b.y}; }
  friend constexpr Vec2 operator-(Vec2 a, Vec2 b) { return {a.x - b.x, a.y - b.y}; }
  friend constexpr Vec2 operator*(Vec2 a, T s) { return {a.x * s, a.y * s}; }
  friend bool operator==(Vec2, Vec2) = default;
};

using Vec2f = Vec2<float>;

template <typename T = float>
constexpr T cross(Vec2<T> a, Vec2<T> b) {
  return a.x * b.y - a.y * b.x;
}

template <typename T>
struct Vec3 {
  T x = 0;
  T y = 0;
  T z = 0;

  constexpr T operator[](int axis) const { return axis == 0 ? x : axis == 1 ? y : z; }
  constexpr T& operator[](int axis) { return axis == 0 ? x : axis == 1 ? y : z; }

  constexpr Vec3 operator-() const { return {-x, -y, -z}; }
  constexpr Vec3& operator+=(Vec3 b) { return *this = *this + b; }
  constexpr Vec3& operator-=(Vec3 b) { return *this = *this - b; }
  constexpr Vec3& operator*=(T s) { return *this = *this * s; }
  friend constexpr Vec3 operator+(Vec3 a, Vec3 b) { return {a.x + b.x, a.y + b.y, a.z + b.z}; }
  friend constexpr Vec3 operator-(Vec3 a, Vec3 b) { return {a.x - b.x, a.y - b.y, a.z - b.z}; }
  friend constexpr Vec3 operator*(Vec3 a, Vec3 b) { return {a.x * b.x, a.y * b.y, a.z * b.z}; }
  friend constexpr Vec3 operator*(Vec3 a, T s) { return {a.x * s, a.y * s, a.z * s}; }
  friend constexpr Vec3 operator*(T s, Vec3 a) { return a * s; }
  friend constexpr Vec3 operator/(Vec3 a, T s) { return a * (1 / s); }
  friend bool operator==(Vec3, Vec3) = default;
};

using Vec3f = Vec3<float>;
using Vec3d = Vec3<double>;

template <typename T = float>
constexpr Vec3<DoubleOf<T>> to_double(Vec3<T> v) {
  return {to_double(v.x), to_double(v.y), to_double(v.z)};
}

template <typename T = double>
constexpr auto to_float(Vec3<T> v) {
  return Vec3<decltype(to_float(v.x))>{to_float(v.x), to_float(v.y), to_float(v.z)};
}

template <typename T>
constexpr T dot(Vec3<T> a, Vec3<T> b) {
  return a.x * b.x + a.y * b.y + a.z * b.z;
}

template <typename T>
constexpr Vec3<T> cross(Vec3<T> a, Vec3<T> b) {
  return {a.y * b.z - a.z * b.y, a.z * b.x - a.x * b.z, a.x * b.y - a.y * b.x};
}

template <typename T>
constexpr T length_squared(Vec3<T> v) {
  return dot(v, v);
}

template <typename T>
T length(Vec3<T> v) {
  return sqrt(dot(v, v));
}

template <typename T>
Vec3<T> normalize(Vec3<T> v) {
  return v / length(v);
}

// `fallback` if v has no direction: zero, too long or not a number.
template <typename T>
Vec3<T> normalize_or(Vec3<T> v, Vec3<T> fallback) {
  const T squared = dot(v, v);
  return select(isnormal(squared), v / sqrt(squared), fallback);
}

template <typename T>
constexpr Vec3<T> min(Vec3<T> a, Vec3<T> b) {
  return {min(a.x, b.x), min(a.y, b.y), min(a.z, b.z)};
}

template <typename T>
constexpr Vec3<T> max(Vec3<T> a, Vec3<T> b) {
  return {max(a.x, b.x), max(a.y, b.y), max(a.z, b.z)};
}

template <typename T>
Vec3<T> abs(Vec3<T> v) {
  return {abs(v.x), abs(v.y), abs(v.z)};
}

template <typename T>
constexpr T max_component(Vec3<T> v) {
  return max(max(v.x, v.y), v.z);
}

template <typename T>
constexpr int max_axis(Vec3<T> v) {
  return v.x >= v.y && v.x >= v.z ? 0 : v.y >= v.z ? 1 : 2;
}

template <typename T>
auto is_finite(Vec3<T> v) {
  return isfinite(v.x) && isfinite(v.y) && isfinite(v.z);
}

}  // namespace ferry
