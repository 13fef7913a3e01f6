#pragma once

#include "base/math/math.h"
#include "base/units.h"
#include "runtime/runtime.h"

namespace ferry {

// How many paths a turn should start. Each turn wakes two threads, opens every region that it meets
// afresh, and ends with waves that are nearly empty. So while nobody waits for a particular ray, a
// worker with the memory takes longer ones. See journal/long-turns.md.
class TurnSize {
 public:
  static constexpr size_t kShort = 1024;  // A few milliseconds' work.

  // The memory is that of one thread's tracers.
  explicit TurnSize(uint64_t memory) : most_(clamp(memory / kBytesPerPath, kShort, 8 * kShort)) {}

  // `rays` came from the inbox, whether as paths to start or from other workers.
  void note(size_t rays, Duration time) {
    rays_ += (static_cast<double>(rays) - rays_) / 4;
    seconds_ += (seconds(time) - seconds_) / 4;
  }
  size_t when_long() const {
    const double fitting = rays_ * kLongSeconds / max(seconds_, 1e-6);
    return clamp(static_cast<size_t>(fitting), kShort, most_);
  }

 private:
  static constexpr uint64_t kBytesPerPath = 4 * kKilobyte;
  static constexpr double kLongSeconds = 0.025;

  const size_t most_;
  double rays_ = 0;  // These two are the means of recent turns.
  double seconds_ = 0;
};

}  // namespace ferry
