#include "render/cache/light_odds.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ferry {

LightOdds LightOdds::learned_from(std::span<const double, kBins> light) {
  // Each bin is given this share of the mean, for the light that the training has missed.
  constexpr double kEvenShare = 0.25;
  // The training's own noise would seem to gain a little.
  constexpr double kLeastGain = 1.25;
  constexpr int kMostTickets = 1 << kBitsOfABin;

  const double mean = std::accumulate(light.begin(), light.end(), 0.0) / kBins;
  const double squares = std::inner_product(light.begin(), light.end(), light.begin(), 0.0) / kBins;
  if (!(squares > kLeastGain * mean * mean)) return LightOdds();
  const double most = std::ranges::max(light) + kEvenShare * mean;
  uint64_t bits = 0;
  for (uint32_t bin = 0; bin < kBins; ++bin) {
    const double tickets = std::ceil((light[bin] + kEvenShare * mean) / most * kMostTickets);
    bits |= static_cast<uint64_t>(clamp<double>(tickets, 1, kMostTickets) - 1) << kBitsOfABin * bin;
  }
  return LightOdds(bits);
}

}  // namespace ferry
