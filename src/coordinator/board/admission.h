#pragma once

#include <span>

#include "coordinator/common/refusals.h"
#include "coordinator/config/job_limits.h"

// Admission control. A new job needs a place in the queue until it ends. It also needs a place on
// the board, and room for its image, until the image has been kept for the promised time.
//
// One rule shares out each resource: an artist may take more only while holding less than is free,
// and only up to half of it. So one artist who floods the farm takes half at most, n such artists
// leave 1/(n + 1), and an artist who holds nothing is refused only by a farm that is full.
namespace ferry {

// A job that is unfinished, or whose image must still be kept.
struct Tenant {
  std::string_view artist;
  uint64_t image_bytes = 0;
  std::optional<Duration> ends_in;  // An estimate, or nothing if the job has ended.
  Duration kept_for{};              // How long its image must be kept, after its end or from now.
  uint64_t tiles = 0;
  bool awaits_the_store = false;  // It has all its samples, and so has left the queue.
  bool is_on_workers = true;      // Not if the store has it, or if it is too large for them.
  bool is_for_the_store = false;  // If so, it leaves them when it ends.
  bool is_followed = false;       // The new job supersedes or refines it.
  uint64_t jobs = 1;              // One tenant may stand for several like jobs, with their sums.
  uint64_t passing_bytes = 0;     // The part of `image_bytes` that it gives back when it ends.
};

// Whether an artist who has `own` of something, of which `all` is taken, may take `more`. A frame
// counts once towards the half, so that leaves out what the job that is `followed` holds.
bool may_take(uint64_t more, uint64_t own, uint64_t all, uint64_t limit, uint64_t followed = 0);

// Throws NoRoom if the new job does not fit, with an estimate of when it will. The client gets
// that as HTTP status 429, and `ferry submit` exits with 75. A job that supersedes an unfinished
// one inherits its place in the queue, which has room for `inherited_tiles`. The workers can keep
// `worker_tiles`, which with a store may be fewer than the farm keeps.
void check_room(std::span<const Tenant> tenants, std::string_view artist, uint64_t image_bytes,
                uint64_t tiles, const JobLimits& limits,
                std::optional<uint64_t> inherited_tiles = {},
                uint64_t worker_tiles = UINT64_MAX / 2);

}  // namespace ferry
