#pragma once

#include <array>
#include <bit>
#include <vector>

#include "base/math.h"
#include "geometry/simd.h"

namespace ferry {

// Gives up the least (distance, target) first. A ray has only a few steps pending, and sorting them
// mispredicts at every turn, so they lie in no order and each `pop` scans them without a branch.
// See journal/kernel-speed.md.
class StepQueue {
 public:
  struct Step {
    uint32_t target;
    float distance;  // Positive, or a zero without its sign.
  };

  StepQueue() { clear(); }

  void clear() { end_at(0); }

  // Adds the lanes that `mask` has.
  void push(Float8 distances, __m256i targets, uint32_t mask) {
    if (keys_.size() < size_ + 8 + kScan) keys_.resize(2 * keys_.size());
    const __m256i packing = widen_bytes(kPackings[mask].data());
    const __m256i low = _mm256_permutevar8x32_epi32(targets, packing);
    const __m256i high = _mm256_permutevar8x32_epi32(_mm256_castps_si256(distances), packing);
    store(size_, _mm256_unpacklo_epi32(low, high));
    store(size_ + 4, _mm256_unpackhi_epi32(low, high));
    end_at(size_ + std::popcount(mask));
  }

  // If there is none, the distance is not a number.
  Step pop() {
    Least least = least_from(0);
    for (size_t first = kScan; first < size_; first += kScan) {
      least = lesser(least, least_from(first));
    }
    size_ -= size_ != 0 ? 1 : 0;
    keys_[least.place] = keys_[size_];
    keys_[size_] = kNoKey;
    return std::bit_cast<Step>(least.key);
  }

 private:
  static constexpr size_t kScan = 8;
  // A key is a step's bits read as one number, which orders them rightly.
  static constexpr uint64_t kNoKey = ~uint64_t{0};

  struct Least {
    uint64_t key;
    size_t place;
  };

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

  void store(size_t place, __m256i four) {
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(&keys_[place]), four);
  }
  void end_at(size_t size) {
    for (size_t i = 0; i < kScan; i += 4) store(size + i, _mm256_set1_epi32(-1));
    size_ = size;
  }
  // gcc makes a branch of every way to say this in C++.
  static Least lesser(Least a, Least b) {
    asm("cmp %[key], %[other_key]; cmovb %[other_key], %[key]; cmovb %[other_place], %[place]"
        : [key] "+&r"(a.key), [place] "+&r"(a.place)
        : [other_key] "r"(b.key), [other_place] "r"(b.place)
        : "cc");
    return a;
  }
  // One key at a time: a wide load would stall on the stores that have just written them.
  Least least_from(size_t first) const {
    const uint64_t* keys = &keys_[first];
    const auto two = [&](size_t i) { return lesser({keys[i], i}, {keys[i + 1], i + 1}); };
    const Least least = lesser(lesser(two(0), two(2)), lesser(two(4), two(6)));
    return {least.key, first + least.place};
  }

  std::vector<uint64_t> keys_ =
      std::vector<uint64_t>(8 * kScan);  // kScan of kNoKey follow the last.
  size_t size_ = 0;
};

}  // namespace ferry
