#pragma once

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstdint>

// Eight floats at once. The arithmetic operators are the compiler's, and round as scalar ones do.
namespace ferry {

using Float8 = __m256;

inline Float8 broadcast(float value) { return _mm256_set1_ps(value); }
inline Float8 min8(Float8 a, Float8 b) { return _mm256_min_ps(a, b); }
inline Float8 max8(Float8 a, Float8 b) { return _mm256_max_ps(a, b); }

// One bit for each lane where a <= b.
inline uint32_t less_equal(Float8 a, Float8 b) {
  return _mm256_movemask_ps(_mm256_cmp_ps(a, b, _CMP_LE_OQ));
}

// The first, middle and last of their bytes, which is all of up to two or three cache lines.
template <typename T>
void prefetch(const T* items, uint32_t count) {
  const auto* bytes = reinterpret_cast<const char*>(items);
  __builtin_prefetch(bytes);
  __builtin_prefetch(bytes + count * sizeof(T) / 2);
  __builtin_prefetch(bytes + count * sizeof(T) - 1);
}

inline __m256i load_words(const uint32_t* eight) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(eight));
}

inline __m256i widen_bytes(const uint8_t* eight) {
  return _mm256_cvtepu8_epi32(_mm_loadl_epi64(reinterpret_cast<const __m128i*>(eight)));
}

// For each mask, the lanes that it has, in order.
inline constexpr auto kLanesOfMask = [] {
  std::array<std::array<uint8_t, 8>, 256> lanes{};
  for (uint32_t mask = 0; mask < 256; ++mask) {
    for (uint32_t rest = mask, place = 0; rest != 0; rest &= rest - 1) {
      lanes[mask][place++] = static_cast<uint8_t>(std::countr_zero(rest));
    }
  }
  return lanes;
}();

// Writes the lanes that `mask` has side by side, and returns how many. It overwrites all eight.
inline int store_lanes(__m256i words, uint32_t mask, void* eight) {
  _mm256_storeu_si256(static_cast<__m256i*>(eight),
                      _mm256_permutevar8x32_epi32(words, widen_bytes(kLanesOfMask[mask].data())));
  return std::popcount(mask);
}

}  // namespace ferry
