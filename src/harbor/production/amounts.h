#pragma once

#include "harbor/plan/budget.h"

namespace ferry::harbor {

// How much the production adds to a city of some size. It stops growing at a studio's.
struct Amounts {
  static Amounts of(uint64_t bytes);

  uint64_t bytes;   // Of the city.
  uint64_t plants;  // Instances that are placed in the world.
  uint64_t characters;
  uint64_t hairs;
  uint64_t voxels;  // That are not empty.
};

inline Amounts Amounts::of(uint64_t bytes) {
  static constexpr auto kRows =
      std::to_array<Amounts>({{10 * kMegabyte, 20'000, 16, 60'000, 500'000},
                              {2 * kGigabyte, 1'000'000, 160, 3'000'000, 150'000'000},
                              {100 * kGigabyte, 50'000'000, 250, 25'000'000, 2'500'000'000},
                              {1536 * kGigabyte, 200'000'000, 1000, 100'000'000, 10'000'000'000}});
  const auto count = [&](uint64_t Amounts::*column) {
    return count_at_size(min(bytes, kRows.back().bytes), kRows, column);
  };
  return {bytes, count(&Amounts::plants), count(&Amounts::characters), count(&Amounts::hairs),
          count(&Amounts::voxels)};
}

}  // namespace ferry::harbor
