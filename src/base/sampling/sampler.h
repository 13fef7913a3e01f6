#pragma once

#include <array>
#include <cstdint>

#include "base/math/wide.h"

namespace ferry {

inline constexpr uint32_t kMaxSamples = 65536;

// The random numbers of one sample of one pixel: a Sobol sequence, Owen-scrambled and shuffled by
// hashing (Burley 2020). It has no state and no knowledge of the total count, so any machine can
// take up a path at any bounce, and the first n samples are the same in every render.
class Sampler {
 public:
  Sampler(uint64_t seed, uint32_t pixel_x, uint32_t pixel_y, uint32_t sample);

  // Four numbers in [0, 1), stratified together over a pixel's samples, the first two best of all.
  // Different groups are independent of each other.
  std::array<float, 4> draw(uint32_t group) const;
  float draw_last(uint32_t group) const;  // The fourth of those.

 private:
  uint32_t pixel_key_;
  uint32_t reversed_sample_;
};

// A Sampler in each lane.
class WideSampler {
 public:
  WideSampler(uint64_t seed, Words pixel_x, Words pixel_y, Words sample);

  std::array<Floats, 4> draw(Words group) const;

 private:
  Words pixel_key_;
  Words reversed_sample_;
};

}  // namespace ferry
