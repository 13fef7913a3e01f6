#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace ferry {

// How often a worker can afford a message on each of its links. A message costs as much as hundreds
// of rays, at both ends, so a busy worker allows a fixed number a second however many peers it has.
// Time that it would spend idle buys more, and so shortens the tail of a frame and a small draft.
class MessageBudget {
 public:
  // Well under the silence after which a home gives an attempt up.
  static constexpr Duration kLongestSpacing = 250ms;

  explicit MessageBudget(uint32_t threads)
      : busy_rate_(std::min(kBusyRate * threads, kIdleRate / 2)) {}

  void set_idle(Instant now, bool idle) {
    idleness_ = idleness(now);
    since_ = now;
    idle_ = idle;
  }

  Duration spacing(Instant now, size_t links) const {
    return spacing_at(busy_rate_ + idleness(now) * (kIdleRate - busy_rate_), links);
  }
  // If its idle time is to buy none.
  Duration thrifty_spacing(Instant now, size_t links) const {
    return spacing_at(std::max(1.0, busy_rate_ * (1 - idleness(now))), links);
  }

 private:
  // Messages a second, each way. The first is for each thread.
  static constexpr double kBusyRate = 400;
  static constexpr double kIdleRate = 4000;
  static constexpr Duration kMemory = 50ms;

  static Duration spacing_at(double rate, size_t links) {
    return std::min(kLongestSpacing,
                    Duration(static_cast<int64_t>(1e6 * static_cast<double>(links) / rate)));
  }

  // The share of its recent time in which it had nothing to trace.
  double idleness(Instant now) const {
    const double weight = std::min(1.0, seconds(now - since_) / seconds(kMemory));
    return idleness_ + weight * ((idle_ ? 1 : 0) - idleness_);
  }

  double busy_rate_;
  double idleness_ = 1;
  Instant since_;
  bool idle_ = true;
};

}  // namespace ferry
