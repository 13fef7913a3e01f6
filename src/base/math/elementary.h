#pragma once

#include <array>
#include <bit>
#include <concepts>

#include "base/math/math.h"

// The elementary functions, from IEEE add, multiply, divide and square root alone. The C library
// chooses its versions by CPU, so theirs would differ from one worker to the next. These are good
// to a few units in the last place. Always call them qualified: `elementary::sin(x)`.
namespace ferry::elementary {
namespace detail {

// Sums coefficient(i) x^i over as many terms as T's precision needs.
template <typename T, int kFloatTerms, int kDoubleTerms, double (*kCoefficient)(int)>
T series(T x) {
  using Lane = LaneOf<T>;
  constexpr int kTerms = sizeof(Lane) == sizeof(float) ? kFloatTerms : kDoubleTerms;
  constexpr std::array<Lane, kTerms> kTable = [] {
    std::array<Lane, kTerms> table{};
    for (int i = 0; i < kTerms; ++i) table[i] = static_cast<Lane>(kCoefficient(i));
    return table;
  }();
  T sum = kTable[kTerms - 1];
  for (int i = kTerms - 2; i >= 0; --i) sum = sum * x + kTable[i];
  return sum;
}

constexpr double inverse_factorial(int n) {
  double factorial = 1;
  for (int i = 2; i <= n; ++i) factorial *= i;
  return 1 / factorial;
}
constexpr double inverse_odd_factorial(int i) { return inverse_factorial(2 * i + 1); }
constexpr double inverse_even_factorial(int i) { return inverse_factorial(2 * i); }
constexpr double inverse_odd(int i) { return 1.0 / (2 * i + 1); }

}  // namespace detail

template <Real T>
struct SinCos {
  T sin;
  T cos;
};

// Of an angle given in whole turns, so that multiples of a right angle are exact.
template <Real T>
SinCos<T> sin_cos_turns(T turns) {
  const T quarters = (turns - floor(turns)) * 4;
  const T quadrant = floor(quarters + T(0.5));
  const T x = (quarters - quadrant) * (std::numbers::pi_v<LaneOf<T>> / 2);
  const T s = x * detail::series<T, 5, 9, detail::inverse_odd_factorial>(-x * x);
  const T c = detail::series<T, 5, 9, detail::inverse_even_factorial>(-x * x);
  const auto swapped = quadrant == 1 || quadrant == 3;
  const T sine = select(swapped, c, s);
  const T cosine = select(swapped, s, c);
  return {select(quadrant == 2 || quadrant == 3, -sine, sine),
          select(quadrant == 1 || quadrant == 2, -cosine, cosine)};
}

template <Real T>
SinCos<T> sin_cos(T angle) {
  const SinCos<T> result = sin_cos_turns(abs(angle) * (std::numbers::inv_pi_v<LaneOf<T>> / 2));
  return {select(angle < 0, -result.sin, result.sin), result.cos};
}

template <std::floating_point T>
T sin(T angle) {
  return sin_cos(angle).sin;
}

template <std::floating_point T>
T cos(T angle) {
  return sin_cos(angle).cos;
}

template <std::floating_point T>
T tan(T angle) {
  const SinCos<T> both = sin_cos(angle);
  return both.sin / both.cos;
}

template <Real T>
T atan2(T y, T x) {
  constexpr auto kHalfTurn = std::numbers::pi_v<LaneOf<T>>;
  const T small = min(abs(x), abs(y));
  const T large = max(abs(x), abs(y));
  // Past tan(pi/8) the series converges slowly, so measure from the diagonal.
  const auto from_diagonal = small > large * (std::numbers::sqrt2_v<LaneOf<T>> - 1);
  const T z =
      select(from_diagonal, small - large, small) / select(from_diagonal, small + large, large);
  T angle = z * detail::series<T, 8, 20, detail::inverse_odd>(-z * z);
  angle = select(from_diagonal, angle + kHalfTurn / 4, angle);
  angle = select(abs(y) > abs(x), kHalfTurn / 2 - angle, angle);
  angle = select(x < 0, kHalfTurn - angle, angle);
  return select(large == 0, T(0), select(y < 0, -angle, angle));
}

// Arguments outside [-1, 1] count as the nearer end.
template <std::floating_point T>
T acos(T x) {
  return elementary::atan2(std::sqrt(max(T(0), (1 - x) * (1 + x))), x);
}

template <std::floating_point T>
T asin(T x) {
  return elementary::atan2(x, std::sqrt(max(T(0), (1 - x) * (1 + x))));
}

// A float is scaled in two steps, so that neither factor overflows.
template <Real T>
T times_power_of_two(T x, T whole) {
  if constexpr (sizeof(LaneOf<T>) == sizeof(double)) {
    return x * std::bit_cast<double>((static_cast<int64_t>(whole) + 1023) << 52);
  } else {
    const auto power = [](T n) {
      return float_of_bits(whole_part(clamp(n, T(-126), T(127)) + 127) << 23);
    };
    const T half = floor(whole / 2);
    return x * power(half) * power(whole - half);
  }
}

template <Real T>
T exp2(T x) {
  x = clamp(x, T(-1022), T(1023));
  const T whole = floor(x + T(0.5));
  const T fraction = (x - whole) * std::numbers::ln2_v<LaneOf<T>>;
  return times_power_of_two(detail::series<T, 8, 14, detail::inverse_factorial>(fraction), whole);
}

// For x > 0. Wide numbers must also be normal.
template <Real T>
T log2(T x) {
  T exponent;
  T mantissa;
  if constexpr (std::floating_point<T>) {
    const auto bits = std::bit_cast<int64_t>(static_cast<double>(x));
    const int64_t whole = (bits - std::bit_cast<int64_t>(std::numbers::sqrt2 / 2)) >> 52;
    exponent = static_cast<T>(whole);
    mantissa = static_cast<T>(std::bit_cast<double>(bits - whole * (1LL << 52)));
  } else {
    constexpr uint32_t kOne = bits_of(1.0f);
    const auto biased = (bits_of(x) + (kOne - bits_of(std::numbers::sqrt2_v<float> / 2) - 1)) >> 23;
    exponent = to_float(biased) - 127;
    mantissa = float_of_bits(bits_of(x) - (biased << 23) + kOne);
  }
  const T z = (mantissa - 1) / (mantissa + 1);
  const T half_log = z * detail::series<T, 5, 11, detail::inverse_odd>(z * z);
  return exponent + half_log * (2 * std::numbers::log2e_v<LaneOf<T>>);
}

template <Real T>
T exp(T x) {
  return elementary::exp2(x * std::numbers::log2e_v<LaneOf<T>>);
}

template <Real T>
T log(T x) {
  return elementary::log2(x) * std::numbers::ln2_v<LaneOf<T>>;
}

// A base of zero or less gives zero.
template <std::floating_point T>
T pow(T base, T exponent) {
  return base > 0 ? elementary::exp2(elementary::log2(base) * exponent) : 0;
}

}  // namespace ferry::elementary
