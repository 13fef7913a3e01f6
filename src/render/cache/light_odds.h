#pragma once

#include <span>

#include "base/math/math.h"

namespace ferry {

// What a cell has learned about which lights reach it. A light is chosen by one uniform number, and
// lights that lie together take neighbouring parts of its range. So these odds need to know nothing
// of the lights: they divide the range into *bins*, and draw more often from those that brought
// more light. Every bin keeps a chance, so they add no bias.
class LightOdds {
 public:
  static constexpr uint32_t kBins = 12;
  static constexpr int kBitsOfABin = 5;

  struct Choice {
    double number;
    float weight;  // On the light that it brings.
  };

  // Any bits are sound odds, and zero is even.
  explicit LightOdds(uint64_t bits = 0) : bits_(bits) {}
  // From the mean light of each bin. They are even if that is nearly as good.
  static LightOdds learned_from(std::span<const double, kBins> light);

  static uint32_t bin_of(float number) {
    return min(static_cast<uint32_t>(number * kBins), kBins - 1);
  }
  uint64_t bits() const { return bits_; }

  // It keeps the numbers in order, and so keeps their strata.
  Choice choose(double uniform) const {
    uint32_t total = 0;
    for (uint32_t bin = 0; bin < kBins; ++bin) total += tickets(bin);
    double rest = uniform * total;
    uint32_t bin = 0;
    for (; bin + 1 < kBins && rest >= tickets(bin); ++bin) rest -= tickets(bin);
    return {min((bin + rest / tickets(bin)) / kBins, 1 - 0x1p-48),
            static_cast<float>(total) / static_cast<float>(tickets(bin) * kBins)};
  }

 private:
  uint32_t tickets(uint32_t bin) const {
    return static_cast<uint32_t>(bits_ >> kBitsOfABin * bin) % (1 << kBitsOfABin) + 1;
  }

  uint64_t bits_;
};

}  // namespace ferry
