#pragma once

#include <array>
#include <bit>
#include <vector>

#include "base/math.h"
#include "geometry/simd.h"

namespace ferry {

// Gives up the least (distance, target) first. A ray has only a few steps pending, and sorting them
// mispredicts at every turn, so they lie in no order and each `pop` scans them without a branch.
// See journal/regions-and-map.md.
class StepQueue {
 public:
  struct Step {
    uint32_t target;
    float distance;  // Positive, or a zero without its sign.
  };

  StepQueue() { clear(); }

  void clear() { end_at(0); }
  bool empty() const { return size_ == 0; }

  // Adds the lanes that `mask` has.
  void push(Float8 distances, __m256i targets, uint32_t mask) {
    if (keys_.size() < size_ + 8 + kScan) keys_.resize(2 * keys_.size());
    const __m256i packing = widen_bytes(kPackings[mask].data());
    const __m256i low = _mm256_permutevar8x32_epi32(targets, packing);
    const __m256i high =
        _mm256_add_epi32(_mm256_permutevar8x32_epi32(_mm256_castps_si256(distances), packing),
                         _mm256_set1_epi32(kBias));
    _mm256_storeu_pd(&keys_[size_], _mm256_castsi256_pd(_mm256_unpacklo_epi32(low, high)));
    _mm256_storeu_pd(&keys_[size_ + 4], _mm256_castsi256_pd(_mm256_unpackhi_epi32(low, high)));
    end_at(size_ + std::popcount(mask));
  }

  // It must not be empty.
  Step pop() {
    __m256d least = least_from(0);
    for (size_t first = kScan; first < size_; first += kScan) {
      least = _mm256_min_pd(least, least_from(first));
    }
    least = _mm256_min_pd(least, _mm256_permute2f128_pd(least, least, 1));
    least = _mm256_min_pd(least, _mm256_permute_pd(least, 5));

    size_t first = 0;
    uint32_t matches = 0;
    while ((matches = match_from(first, least)) == 0) first += kScan;
    keys_[first + std::countr_zero(matches)] = keys_[--size_];
    keys_[size_] = kNoKey;
    return std::bit_cast<Step>(std::bit_cast<uint64_t>(least[0]) - (uint64_t{kBias} << 32));
  }

 private:
  static constexpr size_t kScan = 16;
  // A key is a step's bits read as a double, which orders them rightly. This keeps it normal.
  static constexpr int kBias = 1 << 20;
  static constexpr double kNoKey = std::numeric_limits<double>::infinity();

  // For each mask, its lanes, placed so that the two unpacking instructions leave them at the
  // front.
  static constexpr auto kPackings = [] {
    std::array<std::array<uint8_t, 8>, 256> packings{};
    for (uint32_t mask = 0; mask < 256; ++mask) {
      uint32_t rest = mask;
      for (const int place : {0, 1, 4, 5, 2, 3, 6, 7}) {
        packings[mask][place] = static_cast<uint8_t>(std::countr_zero(rest) % 8);
        rest &= rest - 1;
      }
    }
    return packings;
  }();

  void end_at(size_t size) {
    double* end = &keys_[size];
    for (size_t i = 0; i < kScan; i += 4) _mm256_storeu_pd(end + i, _mm256_set1_pd(kNoKey));
    size_ = size;
  }
  __m256d four_from(size_t first) const { return _mm256_loadu_pd(&keys_[first]); }
  __m256d least_from(size_t first) const {
    return _mm256_min_pd(_mm256_min_pd(four_from(first), four_from(first + 4)),
                         _mm256_min_pd(four_from(first + 8), four_from(first + 12)));
  }
  uint32_t match_from(size_t first, __m256d key) const {
    const auto match = [&](int i) {
      return _mm256_movemask_pd(_mm256_cmp_pd(four_from(first + i), key, _CMP_EQ_OQ)) << i;
    };
    return match(0) | match(4) | match(8) | match(12);
  }

  std::vector<double> keys_ = std::vector<double>(4 * kScan);  // kScan of kNoKey follow the last.
  size_t size_ = 0;
};

}  // namespace ferry
