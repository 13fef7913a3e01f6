#pragma once

#include "base/math/math.h"
#include "protocol/records.pb.h"

namespace ferry {

// What a job may yet write to the workers' disks. Admission and JobRoom both go by it.
struct ImageBytes {
  // These two are for each copy.
  uint64_t image = 0;          // One state of each tile, and a light cache that is yet to be made.
  uint64_t second_states = 0;  // A tile has two while it is traced.
  // The tiles of a training, which have one copy in all. They go when the frame has its first
  // state, and so are never there beside its second ones.
  uint64_t training = 0;

  static ImageBytes of(const pb::JobRecord& job) {
    if (job.has_light_cache()) return {job.film_bytes(), job.film_bytes()};
    return {job.film_bytes() + job.light_cache_bytes(), job.film_bytes(), job.training_bytes()};
  }

  // The room that each of so many copies cannot do without, and the most that it may take.
  uint64_t least(uint64_t copies) const { return image + divide_up(training, copies); }
  uint64_t most(uint64_t copies) const { return max(image + second_states, least(copies)); }
};

}  // namespace ferry
