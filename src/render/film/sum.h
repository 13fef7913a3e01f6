#pragma once

#include <immintrin.h>

#include <cmath>

#include "base/math/math.h"

namespace ferry {

// A multiple of 2^-40. Integers add up to the same total in any order and any grouping, which is
// what lets a pixel's samples be summed on many machines.
using Sum = __int128;

// Rounds to the nearest. What is not a number counts as nothing, and the rest is kept within 2^50,
// so that 2^36 contributions cannot overflow.
inline Sum to_sum(float value) {
  const float scaled = value * 0x1p40f;
  if (std::abs(scaled) < 0x1p62f) return _mm_cvtss_si64(_mm_set_ss(scaled));
  return std::isnan(scaled) ? 0 : static_cast<Sum>(clamp(scaled, -0x1p90f, 0x1p90f));
}

}  // namespace ferry
