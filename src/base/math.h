#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>

namespace ferry {

inline constexpr float kPi = std::numbers::pi_v<float>;
inline constexpr float kInversePi = std::numbers::inv_pi_v<float>;
inline constexpr float kInfinity = std::numeric_limits<float>::infinity();
inline constexpr float kOneMinusEpsilon = 0x1.fffffep-1f;

// These return `a` when the comparison involves a NaN, with every compiler.
template <typename T>
constexpr T min(T a, T b) {
  return b < a ? b : a;
}
template <typename T>
constexpr T max(T a, T b) {
  return a < b ? b : a;
}

// A NaN becomes `low`.
template <typename T>
constexpr T clamp(T value, T low, T high) {
  return min(max(low, value), high);
}

constexpr float saturate(float value) { return clamp(value, 0.0f, 1.0f); }

template <typename T>
constexpr T square(T x) {
  return x * x;
}

template <typename T, typename Weight>
constexpr T mix(T a, T b, Weight t) {
  return a * (1 - t) + b * t;
}

template <typename T>
constexpr T radians(T degrees) {
  return degrees * (std::numbers::pi_v<T> / 180);
}

inline float safe_sqrt(float x) { return std::sqrt(max(0.0f, x)); }

template <typename T>
constexpr T divide_up(T numerator, T denominator) {
  return (numerator + denominator - 1) / denominator;
}

}  // namespace ferry
