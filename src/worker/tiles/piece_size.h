#pragma once

#include "base/math/math.h"
#include "runtime/runtime.h"

namespace ferry {

// How many of a job's paths make a piece: enough to be worth a message, but little to wait for at
// the end of a frame. A path's cost is this worker's time for the job, over the paths that it has
// started. That includes other homes' rays, which stand for what its own cost elsewhere. See
// journal/work-in-seconds.md.
class PieceSize {
 public:
  void note(size_t started, uint64_t casts, Duration time) {
    // The sums fade with the turns' time, so that many small turns do not push out a large one.
    const double kept = kSeconds / (kSeconds + seconds(time));
    paths_ = kept * paths_ + static_cast<double>(started);
    casts_ = kept * casts_ + static_cast<double>(casts);
    seconds_ = kept * seconds_ + seconds(time);
  }

  // A piece may take longer while it is a small part of the paths that its keeper has `left`.
  uint64_t paths(uint64_t left) const {
    if (seconds_ == 0 || casts_ == 0) return kMostPaths / 4;
    // A turn that is slow for another reason, such as the disk, would be no quicker if small.
    const double fitting = max(kSeconds * paths_ / seconds_, kLeastCasts * paths_ / casts_);
    // A sum can fade to almost nothing, and then the quotient fits no integer.
    const auto paths = static_cast<uint64_t>(min<double>(fitting, kMostPaths));
    return clamp<uint64_t>(max(paths, left / kPiecesLeft), 2, kMostPaths);
  }

 private:
  static constexpr double kSeconds = 0.025;
  static constexpr double kLeastCasts = 4096;
  static constexpr uint64_t kPiecesLeft = 64;
  static constexpr uint64_t kMostPaths = 4096;

  double paths_ = 0;
  double casts_ = 0;
  double seconds_ = 0;
};

}  // namespace ferry
