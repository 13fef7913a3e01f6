#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace ferry {

// When a batch that is not full may leave. A message costs as much CPU time as hundreds of rays, at
// both ends, and in the middle of a frame a ray loses nothing by waiting, because its home has
// other paths to trace. So a worker spends messages only if it is in a hurry or has time to spare:
//
//   rate    = (in a hurry ? 400 x threads : 0) + idle share x 1,000    messages a second, <= 1,000
//   spacing = max(min(links / rate, 250 ms), min(4 x round trip, 500 ms))
//
// The round trip is long when the network or the machines are overloaded. Each link keeps the
// longer spacing of its two ends, so idle senders cannot swamp a busy receiver.
struct FlushPolicy {
  static constexpr Duration kLongestSpacing = 500ms;

  uint32_t threads = 1;
  size_t links = 0;  // The number of links in use.
  double idle_share = 0;
  bool is_in_a_hurry = false;
  Duration round_trip{};

  Duration spacing() const {
    constexpr double kHurriedRate = 400;
    constexpr double kIdleRate = 1000;
    constexpr double kRelaxedSeconds = 0.25;
    constexpr int kRoundTripsApart = 4;
    const double hurried_rate = is_in_a_hurry ? kHurriedRate * threads : 0;
    const double rate = std::clamp(hurried_rate + idle_share * kIdleRate, 1.0, kIdleRate);
    const double affordable = std::min(static_cast<double>(links) / rate, kRelaxedSeconds);
    return std::max(Duration(static_cast<int64_t>(1e6 * affordable)),
                    std::min(kRoundTripsApart * round_trip, kLongestSpacing));
  }

  // The most time between two urgent batches on a link, however busy either end is.
  Duration urgent_spacing() const {
    constexpr int64_t kUrgentRate = 800;
    return std::max<Duration>(Duration(1s) * static_cast<int64_t>(links) / kUrgentRate, round_trip);
  }
};

// The share of the last 50 ms or so in which a worker had nothing to trace.
class IdleShare {
 public:
  void set_idle(Instant now, bool is_idle) {
    share_ = at(now);
    since_ = now;
    is_idle_ = is_idle;
  }
  double at(Instant now) const {
    const double weight = std::min(1.0, seconds(now - since_) / seconds(50ms));
    return share_ + weight * ((is_idle_ ? 1 : 0) - share_);
  }

 private:
  double share_ = 1;
  Instant since_;
  bool is_idle_ = true;
};

}  // namespace ferry
