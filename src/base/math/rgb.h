#pragma once

#include "base/math/math.h"

namespace ferry {

// Linear light, or a factor on it, in Rec. 709 primaries until shading converts it to the shot's.
template <typename T>
struct RgbOf {
  T r = 0;
  T g = 0;
  T b = 0;

  static constexpr RgbOf gray(T value) { return {value, value, value}; }

  constexpr T operator[](int channel) const { return channel == 0 ? r : channel == 1 ? g : b; }
  constexpr T& operator[](int channel) { return channel == 0 ? r : channel == 1 ? g : b; }

  constexpr RgbOf& operator+=(RgbOf c) { return *this = *this + c; }
  constexpr RgbOf& operator*=(RgbOf c) { return *this = *this * c; }
  constexpr RgbOf& operator*=(T s) { return *this = *this * s; }
  friend constexpr RgbOf operator+(RgbOf x, RgbOf y) { return {x.r + y.r, x.g + y.g, x.b + y.b}; }
  friend constexpr RgbOf operator-(RgbOf x, RgbOf y) { return {x.r - y.r, x.g - y.g, x.b - y.b}; }
  friend constexpr RgbOf operator*(RgbOf x, RgbOf y) { return {x.r * y.r, x.g * y.g, x.b * y.b}; }
  friend constexpr RgbOf operator/(RgbOf x, RgbOf y) { return {x.r / y.r, x.g / y.g, x.b / y.b}; }
  friend constexpr RgbOf operator*(RgbOf c, T s) { return {c.r * s, c.g * s, c.b * s}; }
  friend constexpr RgbOf operator*(T s, RgbOf c) { return c * s; }
  friend constexpr RgbOf operator/(RgbOf c, T s) { return c * (1 / s); }
  friend bool operator==(RgbOf, RgbOf) = default;
};

using Rgb = RgbOf<float>;

constexpr float luminance(Rgb c) { return 0.2126f * c.r + 0.7152f * c.g + 0.0722f * c.b; }

template <typename T = float>
constexpr RgbOf<T> saturate(RgbOf<T> c) {
  return {clamp(c.r, T(0), T(1)), clamp(c.g, T(0), T(1)), clamp(c.b, T(0), T(1))};
}
template <typename T = float>
constexpr T max_component(RgbOf<T> c) {
  return max(max(c.r, c.g), c.b);
}
template <typename T = float>
constexpr T average(RgbOf<T> c) {
  return (c.r + c.g + c.b) * (1.0f / 3);
}
template <typename T = float>
constexpr auto is_black(RgbOf<T> c) {
  return !(c.r > 0 || c.g > 0 || c.b > 0);
}
template <typename T = float>
auto is_finite(RgbOf<T> c) {
  return isfinite(c.r) && isfinite(c.g) && isfinite(c.b);
}

}  // namespace ferry
