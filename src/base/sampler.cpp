#include "base/sampler.h"

#include <immintrin.h>

#include "base/error.h"
#include "base/hash.h"

namespace ferry {
namespace {

using Lanes = uint32_t __attribute__((vector_size(16)));
using Point = std::array<uint32_t, 4>;

constexpr int kIndexBits = 16;
static_assert(kMaxSamples == 1 << kIndexBits);

constexpr uint32_t reverse_bits(uint32_t x) {
  x = (x >> 16) | (x << 16);
  x = ((x >> 8) & 0x00ff00ffU) | ((x & 0x00ff00ffU) << 8);
  x = ((x >> 4) & 0x0f0f0f0fU) | ((x & 0x0f0f0f0fU) << 4);
  x = ((x >> 2) & 0x33333333U) | ((x & 0x33333333U) << 2);
  return ((x >> 1) & 0x55555555U) | ((x & 0x55555555U) << 1);
}

// Reverses each half of a byte by looking it up, and then the bytes.
Lanes reverse_bits(Lanes x) {
  const __m128i table = _mm_setr_epi8(0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15);
  const __m128i swap = _mm_setr_epi8(3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12);
  const auto low_halves = [&](Lanes y) {
    return Lanes(_mm_shuffle_epi8(table, __m128i(y & 0x0f0f0f0fU)));
  };
  return Lanes(_mm_shuffle_epi8(__m128i(low_halves(x) << 4 | low_halves(x >> 4)), swap));
}

// Each bit is flipped according to the key and the bits below it alone. On bit-reversed values
// that is Owen's nested scrambling.
template <typename T>
constexpr T permute_upward(T x, T key) {
  x ^= x * 0x9e3779b8U;
  x += key;
  x *= (key >> 15) | 1U;
  x ^= x * 0x7f4a7c16U;
  x ^= x * 0x1ce4e5baU;
  return x;
}

// Sobol's direction numbers, from the first three primitive polynomials.
constexpr std::array<Point, kIndexBits> kDirections = [] {
  std::array<Point, kIndexBits> v{};
  v[0] = {1U << 31, 1U << 31, 1U << 31, 1U << 31};
  for (int i = 1; i < kIndexBits; ++i) {
    v[i][0] = v[i - 1][0] >> 1;
    v[i][1] = v[i - 1][1] ^ (v[i - 1][1] >> 1);
    v[i][2] = i < 2 ? 3U << 30 : v[i - 1][2] ^ v[i - 2][2] ^ (v[i - 2][2] >> 2);
    v[i][3] = i == 1   ? 3U << 30
              : i == 2 ? 1U << 29
                       : v[i - 2][3] ^ v[i - 3][3] ^ (v[i - 3][3] >> 3);
  }
  return v;
}();

// The bit-reversed Sobol point is the xor of one entry for each byte of the bit-reversed index.
constexpr std::array<std::array<Point, 256>, 2> kReversedPoints = [] {
  std::array<std::array<Point, 256>, 2> table{};
  for (int bit = 0; bit < kIndexBits; ++bit) {
    for (int byte = 0; byte < 256; ++byte) {
      if ((byte >> (bit % 8) & 1) == 0) continue;
      for (int d = 0; d < 4; ++d) {
        table[bit / 8][byte][d] ^= reverse_bits(kDirections[kIndexBits - 1 - bit][d]);
      }
    }
  }
  return table;
}();

}  // namespace

Sampler::Sampler(uint64_t seed, uint32_t pixel_x, uint32_t pixel_y, uint32_t sample)
    : pixel_key_(hash_of(seed, uint64_t{pixel_y} << 32 | pixel_x)),
      reversed_sample_(reverse_bits(sample)) {
  FERRY_ASSERT(sample < kMaxSamples);
}

std::array<float, 4> Sampler::draw(uint32_t group) const {
  const uint64_t a = scramble(pixel_key_ + group);
  const uint64_t b = scramble(a);
  const uint64_t c = scramble(b);
  const uint32_t index =
      permute_upward(reversed_sample_ >> kIndexBits, static_cast<uint32_t>(a)) & 0xffff;
  const Lanes point = std::bit_cast<Lanes>(kReversedPoints[0][index & 0xff]) ^
                      std::bit_cast<Lanes>(kReversedPoints[1][index >> 8]);
  const Lanes keys = Lanes(_mm_set_epi64x(static_cast<int64_t>(c), static_cast<int64_t>(b)));
  const Lanes bits = reverse_bits(permute_upward(point, keys)) >> 8;
  return std::bit_cast<std::array<float, 4>>(_mm_cvtepi32_ps(__m128i(bits)) * 0x1p-24f);
}

}  // namespace ferry
