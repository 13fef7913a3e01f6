#pragma once

#include <immintrin.h>

#include <cstdint>

#include "base/math/math.h"

// IEEE 754's 16-bit floats, which an EXR calls halves.
namespace ferry {

// Rounds to the nearest. Light that is too bright becomes the largest half, and not an infinity.
inline uint16_t half_bits(float value) {
  constexpr float kLargest = 65504;
  return _cvtss_sh(clamp(value, -kLargest, kLargest), _MM_FROUND_TO_NEAREST_INT);
}

inline float float_of_half(uint16_t bits) { return _cvtsh_ss(bits); }

}  // namespace ferry
