#include "coordinator/membership/hung_disks.h"

#include <algorithm>

#include "protocol/terms.h"

namespace ferry {

Duration disk_timeout(std::vector<Duration> waits) {
  constexpr int kTimesTheMedian = 4;
  constexpr Duration kLongestTimeout = 60s;
  if (waits.empty()) return kLeastDiskTimeout;
  // The lower median, so that of two disks the hung one is compared with the other.
  const auto median = waits.begin() + (std::ssize(waits) - 1) / 2;
  std::ranges::nth_element(waits, median);
  return std::clamp<Duration>(*median * kTimesTheMedian, kLeastDiskTimeout, kLongestTimeout);
}

}  // namespace ferry
