#pragma once

#include <atomic>

#include "base/error.h"

namespace ferry {

// Lets another thread see how much work a caster has done, and stop it. Nothing else bounds that
// work: one ray may have to test every triangle of every instance.
class CastMeter {
 public:
  // The casting thread calls this as it goes. A step takes one ray past one node or leaf. Throws
  // Failure after `stop`.
  void count(uint64_t more) {
    steps_.store(steps() + more, std::memory_order_relaxed);
    if (is_stopped()) throw Failure("the rays are no longer wanted");
  }

  uint64_t steps() const { return steps_.load(std::memory_order_relaxed); }
  bool is_stopped() const { return is_stopped_.load(std::memory_order_relaxed); }
  void stop() { is_stopped_ = true; }
  // Call it only between casts.
  void reset() {
    steps_ = 0;
    is_stopped_ = false;
  }

 private:
  std::atomic<uint64_t> steps_ = 0;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace ferry
