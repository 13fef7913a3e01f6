#pragma once

#include <algorithm>
#include <bit>

#include "base/sampling/random.h"
#include "runtime/runtime.h"

namespace ferry::simulator {

// The random numbers of one source of chance in a simulation, such as a disk or an artist.
class RandomStream : public Random {
 public:
  using Random::Random;

  Duration between(Duration least, Duration most) {
    return least + Duration(bits() % static_cast<uint64_t>((most - least).count() + 1));
  }
  // Returns a time that is as likely to be in one octave as in any other.
  Duration spread(Duration least, Duration most) {
    const auto octaves = std::bit_width(static_cast<uint64_t>((most - Duration(1)) / least));
    const Duration floor = least * (int64_t{1} << below(octaves));
    return between(floor, std::min(2 * floor, most));
  }
  template <typename Items>
  auto& one_of(Items& items) {
    return items[below(std::size(items))];
  }
};

}  // namespace ferry::simulator
