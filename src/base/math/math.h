#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>
#include <type_traits>

namespace ferry {

inline constexpr float kPi = std::numbers::pi_v<float>;
inline constexpr float kInversePi = std::numbers::inv_pi_v<float>;
inline constexpr float kInfinity = std::numeric_limits<float>::infinity();
inline constexpr float kOneMinusEpsilon = 0x1.fffffep-1f;

// Maths that serves both lone numbers and those of base/math/wide.h calls these, unqualified.
using std::abs, std::copysign, std::floor, std::isfinite, std::isnormal, std::sqrt;

template <typename T>
constexpr T select(bool condition, T a, T b) {
  return condition ? a : b;
}
constexpr double to_double(float x) { return x; }
constexpr float to_float(double x) { return static_cast<float>(x); }
constexpr float to_float(uint32_t x) { return static_cast<float>(static_cast<int32_t>(x)); }
constexpr uint32_t whole_part(float x) { return static_cast<uint32_t>(x); }
constexpr uint32_t bits_of(float x) { return std::bit_cast<uint32_t>(x); }
constexpr float float_of_bits(uint32_t x) { return std::bit_cast<float>(x); }

template <typename T>
struct NumberTraits {
  using Lane = T;
  using Double = double;
};
template <typename T>
using LaneOf = typename NumberTraits<T>::Lane;
template <typename T>
using DoubleOf = typename NumberTraits<T>::Double;
template <typename T>
concept Real = std::is_floating_point_v<LaneOf<T>>;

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

template <Real T>
T safe_sqrt(T x) {
  return sqrt(max(T(0), x));
}

template <typename T>
constexpr T divide_up(T numerator, T denominator) {
  return (numerator + denominator - 1) / denominator;
}

}  // namespace ferry
