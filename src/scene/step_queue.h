#pragma once

#include "base/system/scratch.h"
#include "geometry/simd.h"

namespace ferry {

// A priority queue of (distance, target), least first. A ray has only a few steps pending, and
// sorting them mispredicts at every turn, so they are unordered and each `pop` scans them without a
// branch. See journal/kernel-speed.md.
class StepQueue {
 public:
  struct Step {
    uint32_t target;
    float distance;  // Positive, or a zero without its sign.
  };

  void clear() {
    for (size_t first = 0; first == 0 || first < size_; first += kScan) {
      store_eight(first, _mm256_set1_epi32(kNoDistance), _mm256_set1_epi32(kNoDistance));
    }
    size_ = 0;
  }

  // Adds the lanes that are not all ones in `left_out`.
  void push(Float8 distances, __m256i targets, __m256i left_out) {
    const size_t size = size_;
    if (size + kScan > keys_.size()) [[unlikely]]
      keys_.grow(kNoKey);
    const uint32_t mask = mask_of(left_out);
    const __m256i packing = widen_bytes(kPackings[mask].data());
    const __m256i marked = _mm256_blendv_epi8(_mm256_castps_si256(distances),
                                              _mm256_set1_epi32(kNoDistance), left_out);
    const __m256i low = _mm256_permutevar8x32_epi32(targets, packing);
    const __m256i high = _mm256_permutevar8x32_epi32(marked, packing);
    store_eight(size, _mm256_unpacklo_epi32(low, high), _mm256_unpackhi_epi32(low, high));
    size_ = size + 8 - std::popcount(mask);
  }

  // If the queue is empty, the distance is NaN.
  Step pop() {
    Key* const keys = keys_.data();
    const size_t size = size_;
    Least least = least_of_eight(keys);
    for (size_t first = kScan; first < size; first += kScan) {
      const Least other = least_of_eight(keys + first);
      if (other.key < least.key) least = {other.key, first + other.place};
    }
    const size_t last = size - (size != 0 ? 1 : 0);
    keys[least.place] = keys[last];
    keys[last] = kNoKey;
    size_ = last;
    return std::bit_cast<Step>(least.key);
  }

 private:
  // A step's bits. They are in the right order as an integer, and also as a double, for which AVX2
  // has a minimum.
  using Key = uint64_t;
  struct Least {
    Key key;
    size_t place;
  };

  static constexpr size_t kScan = 8;
  static constexpr int32_t kNoDistance = 0x7fc00000;
  static constexpr Key kNoKey = Key{kNoDistance} << 32;

  // For each mask, the lanes that it lacks and then the rest, placed so that the two unpacking
  // instructions leave them in that order.
  static constexpr auto kPackings = [] {
    std::array<std::array<uint8_t, 8>, 256> packings{};
    for (uint32_t mask = 0; mask < 256; ++mask) {
      uint32_t rest = (mask ^ 0xff) | mask << 8;
      for (const int place : {0, 1, 4, 5, 2, 3, 6, 7}) {
        packings[mask][place] = static_cast<uint8_t>(std::countr_zero(rest) % 8);
        rest &= rest - 1;
      }
    }
    return packings;
  }();

  static Least least_of_eight(const Key* keys) {
    const __m256d first = _mm256_loadu_pd(reinterpret_cast<const double*>(keys));
    const __m256d second = _mm256_loadu_pd(reinterpret_cast<const double*>(keys + 4));
    __m256d least = _mm256_min_pd(first, second);
    least = _mm256_min_pd(least, _mm256_permute_pd(least, 5));
    least = _mm256_min_pd(least, _mm256_permute2f128_pd(least, least, 1));
    const auto places_in = [&](__m256d four) -> uint32_t {
      return _mm256_movemask_pd(_mm256_cmp_pd(four, least, _CMP_EQ_OQ));
    };
    const size_t place = std::countr_zero(places_in(first) | places_in(second) << 4);
    return {std::bit_cast<Key>(least[0]), place};
  }

  void store_eight(size_t place, __m256i first, __m256i second) {
    Key* const keys = &keys_[place];
    store_words(first, keys);
    store_words(second, keys + 4);
  }

  size_t size_ = 0;
  Scratch<Key, 4 * kScan> keys_{kNoKey};  // Those past the size have kNoDistance.
};

}  // namespace ferry
