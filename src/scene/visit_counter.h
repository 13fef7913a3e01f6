#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

namespace ferry {

// How often rays needed a region: to be traced here, or to be sent on for it.
struct RegionVisits {
  uint32_t region = 0;
  uint32_t count = 0;
};

// Counts visits in a time that does not depend on the number of regions.
class VisitCounter {
 public:
  explicit VisitCounter(size_t regions) : counts_(regions) {}

  void count(uint32_t region, uint32_t times = 1) {
    if (counts_[region] == 0) visited_.push_back({region});
    counts_[region] += times;
  }

  std::vector<RegionVisits> take() {
    for (RegionVisits& visits : visited_) visits.count = std::exchange(counts_[visits.region], 0);
    return std::exchange(visited_, {});
  }

 private:
  std::vector<uint32_t> counts_;
  std::vector<RegionVisits> visited_;
};

}  // namespace ferry
