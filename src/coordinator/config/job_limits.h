#pragma once

#include "base/units.h"
#include "runtime/runtime.h"

namespace ferry {

// How much work a farm takes on, and how long it keeps the results.
struct JobLimits {
  // A new leader reads every job's record at once.
  static constexpr uint32_t kMostJobs = 16'384;

  uint32_t unfinished_jobs = 256;
  uint32_t jobs = 4096;                     // With those that have ended.
  uint64_t image_bytes = 1024 * kGigabyte;  // Of one copy. The workers' disks may allow less.
  uint64_t tiles = uint64_t{1} << 25;       // Of all images. The workers' memory may allow fewer.
  // After its job is done, an image is kept for this long whatever else is submitted. Then it is
  // kept until its room is wanted.
  Duration keep_images = 1h;
};

}  // namespace ferry
