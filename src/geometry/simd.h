#pragma once

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstdint>

#include "base/math/vector.h"

// Eight floats at once. The arithmetic operators are the compiler's, and round as scalar ones do.
namespace ferry {

using Float8 = __m256;
using Float4 = __m128;    // The three axes, and an unused lane.
using Double4 = __m256d;  // Likewise.

inline Float4 to_lanes(Vec3f v) { return _mm_setr_ps(v.x, v.y, v.z, 0); }
inline Float4 abs4(Float4 v) { return _mm_andnot_ps(_mm_set1_ps(-0.0f), v); }
// Rotates the axes to (y, z, x).
inline Float4 turned(Float4 v) { return _mm_permute_ps(v, 0xc9); }
inline Double4 turned(Double4 v) { return _mm256_permute4x64_pd(v, 0xc9); }
// These two put the greatest, or least, of the three axes in each of their lanes.
inline Float4 greatest(Float4 v) {
  return _mm_max_ps(_mm_max_ps(v, turned(v)), _mm_permute_ps(v, 0xd2));
}
inline Float4 least(Float4 v) {
  return _mm_min_ps(_mm_min_ps(v, turned(v)), _mm_permute_ps(v, 0xd2));
}

inline Float8 broadcast(float value) { return _mm256_set1_ps(value); }
inline Float8 abs8(Float8 v) { return _mm256_andnot_ps(broadcast(-0.0f), v); }
inline Float8 min8(Float8 a, Float8 b) { return _mm256_min_ps(a, b); }
inline Float8 max8(Float8 a, Float8 b) { return _mm256_max_ps(a, b); }

// One bit for each lane where a <= b.
inline uint32_t less_equal(Float8 a, Float8 b) {
  return _mm256_movemask_ps(_mm256_cmp_ps(a, b, _CMP_LE_OQ));
}

// One bit for each lane that is all ones.
inline uint32_t mask_of(__m256i lanes) { return _mm256_movemask_ps(_mm256_castsi256_ps(lanes)); }

// Without the empty assembly, gcc drops calls to a function that does nothing but prefetch.
inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// Prefetches every cache line of these bytes, however they are aligned.
template <size_t kBytes>
void prefetch_all(const void* first) {
#pragma GCC unroll 16
  for (size_t offset = 0; offset < kBytes; offset += 64) {
    prefetch(static_cast<const char*>(first) + offset);
  }
  prefetch(static_cast<const char*>(first) + kBytes - 1);
}

// Sorts eight keys, greatest first, by a bitonic network.
inline __m256i sorted_down(__m256i keys) {
  const auto exchange = [&]<int kLesserLanes>(__m256i partners) {
    keys = _mm256_blend_epi32(_mm256_max_epi32(keys, partners), _mm256_min_epi32(keys, partners),
                              kLesserLanes);
  };
  exchange.operator()<0xaa>(_mm256_shuffle_epi32(keys, 0xb1));
  exchange.operator()<0xcc>(_mm256_shuffle_epi32(keys, 0x1b));
  exchange.operator()<0xaa>(_mm256_shuffle_epi32(keys, 0xb1));
  exchange.operator()<0xf0>(
      _mm256_permutevar8x32_epi32(keys, _mm256_setr_epi32(7, 6, 5, 4, 3, 2, 1, 0)));
  exchange.operator()<0xcc>(_mm256_shuffle_epi32(keys, 0x4e));
  exchange.operator()<0xaa>(_mm256_shuffle_epi32(keys, 0xb1));
  return keys;
}

inline void store_words(__m256i words, void* eight) {
  _mm256_storeu_si256(static_cast<__m256i*>(eight), words);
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
  store_words(_mm256_permutevar8x32_epi32(words, widen_bytes(kLanesOfMask[mask].data())), eight);
  return std::popcount(mask);
}

}  // namespace ferry
