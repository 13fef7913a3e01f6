#include "base/sampling/sampler.h"

#include "base/error.h"
#include "base/hash.h"
#include "base/math/lanes.h"

namespace ferry {
namespace {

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
Words reverse_bits(Words x) {
  const auto twice = [](__m128i half) { return _mm256_broadcastsi128_si256(half); };
  const __m256i table = twice(_mm_setr_epi8(0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15));
  const __m256i swap = twice(_mm_setr_epi8(3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12));
  const auto low_halves = [&](Words y) {
    return Words(_mm256_shuffle_epi8(table, (y & 0x0f0f0f0fU).native()));
  };
  return Words(_mm256_shuffle_epi8((low_halves(x) << 4 | low_halves(x >> 4)).native(), swap));
}

// This hash is a bijection. Its multipliers are those that Wellons (2018) found to have the least
// bias.
template <typename Word>
Word stir(Word x) {
  x = (x ^ x >> 16) * 0x7feb352dU;
  x = (x ^ x >> 15) * 0x846ca68bU;
  return x ^ x >> 16;
}

// No two pixels of a frame get the same key.
template <typename Word>
Word key_of_pixel(uint64_t seed, Word x, Word y) {
  const uint64_t salt = hash_of(seed);
  return stir(stir((y << 16 | x) + static_cast<uint32_t>(salt)) ^
              static_cast<uint32_t>(salt >> 32));
}

// A group has a key for each dimension, and then one for the order of its samples.
constexpr uint32_t kOrderKey = 4;
template <typename Word>
Word key_of(Word pixel_key, Word group, Word which) {
  return stir(pixel_key + ((group << 3) + which) * 0x9e3779b9U);
}

// Each bit is flipped according to the key and the bits below it alone. On bit-reversed values
// that is Owen's nested scrambling.
template <typename Word>
Word permute_upward(Word x, Word key) {
  x = x ^ x * 0x9e3779b8U;
  x = (x + key) * (key >> 15 | 1U);
  x = x ^ x * 0x7f4a7c16U;
  return x ^ x * 0x1ce4e5baU;
}

template <typename Word>
auto scrambled(Word reversed_point, Word key) {
  return to_float(reverse_bits(permute_upward(reversed_point, key)) >> 8) * 0x1p-24f;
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
// Its four dimensions have 16 bits each.
constexpr std::array<std::array<uint64_t, 256>, 2> kReversedPoints = [] {
  std::array<std::array<uint64_t, 256>, 2> table{};
  for (int bit = 0; bit < kIndexBits; ++bit) {
    for (int byte = 0; byte < 256; ++byte) {
      if ((byte >> (bit % 8) & 1) == 0) continue;
      for (int d = 0; d < 4; ++d) {
        table[bit / 8][byte] ^= uint64_t{reverse_bits(kDirections[kIndexBits - 1 - bit][d])}
                                << kIndexBits * d;
      }
    }
  }
  return table;
}();

uint64_t reversed_point(uint32_t index) {
  return kReversedPoints[0][index & 0xff] ^ kReversedPoints[1][index >> 8 & 0xff];
}

}  // namespace

Sampler::Sampler(uint64_t seed, uint32_t pixel_x, uint32_t pixel_y, uint32_t sample)
    : pixel_key_(key_of_pixel(seed, pixel_x, pixel_y)),
      reversed_sample_(reverse_bits(sample) >> kIndexBits) {
  FERRY_ASSERT(sample < kMaxSamples);
}

// Here the lanes are the dimensions.
std::array<float, 4> Sampler::draw(uint32_t group) const {
  const uint64_t point =
      reversed_point(permute_upward(reversed_sample_, key_of(pixel_key_, group, kOrderKey)));
  const Floats u =
      scrambled(Words(_mm256_cvtepu16_epi32(_mm_cvtsi64_si128(static_cast<int64_t>(point)))),
                key_of<Words>(pixel_key_, group, Words(Words::Native{0, 1, 2, 3})));
  return {u[0], u[1], u[2], u[3]};
}

[[gnu::flatten]] float Sampler::draw_last(uint32_t group) const {
  const uint64_t point =
      reversed_point(permute_upward(reversed_sample_, key_of(pixel_key_, group, kOrderKey)));
  return scrambled(static_cast<uint32_t>(point >> 3 * kIndexBits), key_of(pixel_key_, group, 3U));
}

WideSampler::WideSampler(uint64_t seed, Words pixel_x, Words pixel_y, Words sample)
    : pixel_key_(key_of_pixel(seed, pixel_x, pixel_y)),
      reversed_sample_(reverse_bits(sample) >> kIndexBits) {}

[[gnu::flatten]] std::array<Floats, 4> WideSampler::draw(Words group) const {
  const Words index = permute_upward(reversed_sample_, key_of<Words>(pixel_key_, group, kOrderKey));
  const auto two_dimensions = [&](int shift) {
    return gather(
        [&](int lane) { return static_cast<uint32_t>(reversed_point(index[lane]) >> shift); });
  };
  const std::array pairs = {two_dimensions(0), two_dimensions(32)};
  const auto dimension = [&](uint32_t d) {
    return scrambled(d % 2 == 0 ? pairs[d / 2] & 0xffff : pairs[d / 2] >> 16,
                     key_of<Words>(pixel_key_, group, d));
  };
  return {dimension(0), dimension(1), dimension(2), dimension(3)};
}

}  // namespace ferry
