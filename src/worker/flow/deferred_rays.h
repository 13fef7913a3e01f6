#pragma once

#include <deque>
#include <functional>

#include "protocol/wire/ray_batch.h"

namespace ferry {

// A FIFO queue, at a home, of the rays of one pass of a job whose next worker is congested. A
// released ray is routed afresh, so it can use any replica that has arrived meanwhile. If it is
// still blocked it comes back here. The number released follows the number that got through last
// time, so that little CPU time is wasted on retries.
class DeferredRays {
 public:
  void add(const Run& run);
  // Passes at least `least` rays to `take` if there are so many, but stops after `most_bytes`, or
  // when `has_room` says no. Call it at a steady pace.
  void release(
      size_t least, size_t most_bytes, const std::function<void(const Run&)>& take,
      const std::function<bool()>& has_room = [] { return true; });

  size_t bytes() const { return bytes_; }

 private:
  std::deque<Bytes> chunks_;  // Each holds whole runs.
  size_t bytes_ = 0;
  size_t rays_ = 0;
  size_t rays_at_last_release_ = 0;
};

}  // namespace ferry
