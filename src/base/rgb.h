#pragma once

#include "base/math.h"

namespace ferry {

// Linear light, or a factor on it, in Rec. 709 primaries.
struct Rgb {
  float r = 0;
  float g = 0;
  float b = 0;

  static constexpr Rgb gray(float value) { return {value, value, value}; }

  constexpr float operator[](int channel) const { return channel == 0 ? r : channel == 1 ? g : b; }
  constexpr float& operator[](int channel) { return channel == 0 ? r : channel == 1 ? g : b; }

  constexpr Rgb& operator+=(Rgb c) { return *this = *this + c; }
  constexpr Rgb& operator*=(Rgb c) { return *this = *this * c; }
  constexpr Rgb& operator*=(float s) { return *this = *this * s; }
  friend constexpr Rgb operator+(Rgb x, Rgb y) { return {x.r + y.r, x.g + y.g, x.b + y.b}; }
  friend constexpr Rgb operator-(Rgb x, Rgb y) { return {x.r - y.r, x.g - y.g, x.b - y.b}; }
  friend constexpr Rgb operator*(Rgb x, Rgb y) { return {x.r * y.r, x.g * y.g, x.b * y.b}; }
  friend constexpr Rgb operator/(Rgb x, Rgb y) { return {x.r / y.r, x.g / y.g, x.b / y.b}; }
  friend constexpr Rgb operator*(Rgb c, float s) { return {c.r * s, c.g * s, c.b * s}; }
  friend constexpr Rgb operator*(float s, Rgb c) { return c * s; }
  friend constexpr Rgb operator/(Rgb c, float s) { return c * (1 / s); }
  friend constexpr bool operator==(Rgb, Rgb) = default;
};

constexpr Rgb saturate(Rgb c) { return {saturate(c.r), saturate(c.g), saturate(c.b)}; }
constexpr float max_component(Rgb c) { return max(max(c.r, c.g), c.b); }
constexpr float average(Rgb c) { return (c.r + c.g + c.b) * (1.0f / 3); }
constexpr float luminance(Rgb c) { return 0.2126f * c.r + 0.7152f * c.g + 0.0722f * c.b; }
constexpr bool is_black(Rgb c) { return !(c.r > 0 || c.g > 0 || c.b > 0); }
inline bool is_finite(Rgb c) {
  return std::isfinite(c.r) && std::isfinite(c.g) && std::isfinite(c.b);
}

}  // namespace ferry
