#pragma once

#include <string>

#include "simulator/timeline.h"

namespace ferry::simulator {

// Lighting artists who work on twenty shots of one set, a few of which are far busier than the
// rest. Each asks for a working frame about every five minutes, whether or not the last is done.
struct Department {
  struct Request {
    Duration due{};
    std::string artist;
    std::string view;
  };

  // In the order in which they are due.
  std::vector<Request> requests(uint64_t seed) const;

  uint32_t artists = 0;
  uint32_t seconds = 600;
  uint32_t finals = 2;  // So many are always under way, each for one of the same artists.
};

}  // namespace ferry::simulator
