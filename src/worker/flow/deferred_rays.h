#pragma once

#include <deque>
#include <functional>

#include "protocol/wire/ray_batch.h"

namespace ferry {

// The rays of one pass of a job that wait at their home, first in first out, because the worker
// that they need is congested. A released ray is routed afresh, so it benefits from any replica
// that has come meanwhile. If it is still blocked it comes back here, and the number released at a
// time follows the number that get through, so that little CPU time goes into such circling.
class DeferredRays {
 public:
  void add(const Run& run);
  // To be called at a steady pace. It releases at least `least` rays, if it has them, but stops
  // once it has released `most_bytes`.
  void release(size_t least, size_t most_bytes, const std::function<void(const Run&)>& take);

  size_t bytes() const { return bytes_; }

 private:
  std::deque<Bytes> chunks_;  // Of whole runs.
  size_t bytes_ = 0;
  size_t rays_ = 0;
  size_t rays_at_last_release_ = 0;
};

}  // namespace ferry
