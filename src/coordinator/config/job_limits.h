#pragma once

#include <algorithm>

#include "base/units.h"
#include "runtime/runtime.h"

namespace ferry {

// How much work a farm takes on, and how long it keeps the results.
struct JobLimits {
  // A new leader reads every job's record at once.
  static constexpr uint32_t kMostJobs = 16'384;
  // An open job costs the leader memory for each tile. So limits on open jobs also count tiles, and
  // allow each job those of a frame of 4096 x 2160.
  static constexpr uint64_t kTilesOfAFrame = 128 * 68;
  static constexpr uint32_t kUsualQueue = 256;

  uint64_t unfinished_tiles() const {
    return kTilesOfAFrame * std::max(unfinished_jobs, kUsualQueue);
  }

  uint32_t unfinished_jobs = kUsualQueue;
  uint32_t jobs = 4096;                     // Including those that have ended.
  uint64_t image_bytes = 1024 * kGigabyte;  // For one copy. The disks may allow less.
  uint64_t tiles = uint64_t{1} << 25;       // For all images. The workers' memory may allow fewer.
  uint64_t leader_bytes = UINT64_MAX / 2;   // No option sets it: see LeaderMemory.
  // An image is kept for this long after its job is done, whatever else is submitted. After that it
  // is kept until its room is needed.
  Duration keep_images = 1h;
};

}  // namespace ferry
