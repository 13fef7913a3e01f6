#pragma once

#include "base/math/math.h"
#include "base/units.h"
#include "runtime/runtime.h"

namespace ferry {

// How many paths a turn should start. Each turn wakes two threads, opens every region that it meets
// afresh, and ends with waves that are nearly empty. So while nobody waits for a particular ray, a
// worker with the memory takes longer ones. Paths through fur or smoke cast hundreds of rays, and
// may wait for a turn at each of dozens of hops, so their turns have fewer. See
// journal/long-turns.md.
class TurnSize {
 public:
  static constexpr size_t kShort = 1024;  // A few milliseconds' work.

  // The memory is that of one thread's tracers.
  explicit TurnSize(uint64_t memory) : most_(clamp(memory / kBytesPerPath, kShort, 8 * kShort)) {}

  // `rays` came from the inbox, whether as paths to start or from other workers. They led to
  // `casts`.
  void note(size_t rays, uint64_t casts, Duration time) {
    casts_ += (static_cast<double>(casts) - casts_) / 4;
    rays_ += (static_cast<double>(rays) - rays_) / 4;
    seconds_ += (seconds(time) - seconds_) / 4;
  }
  size_t when_long() const {
    const double fitting = rays_ * kLongSeconds / max(seconds_, 1e-6);
    // A turn that is slow for another reason, such as the disk, would be no quicker for being
    // small.
    const auto enough = static_cast<size_t>(max(rays_, 1.0) * kLeastCasts / max(casts_, 1.0));
    return clamp(static_cast<size_t>(fitting), clamp(enough, kShort / 8, kShort), most_);
  }
  size_t when_short() const { return min(when_long(), kShort); }

 private:
  static constexpr uint64_t kBytesPerPath = 4 * kKilobyte;
  static constexpr double kLongSeconds = 0.025;
  static constexpr double kLeastCasts = 4096;

  const size_t most_;
  double rays_ = 0;  // These three are the means of recent turns.
  double casts_ = 0;
  double seconds_ = 0;
};

}  // namespace ferry
