#pragma once

#include "base/math/math.h"
#include "runtime/runtime.h"

namespace ferry {

// Why a compute thread has no work. explanation.proto describes each.
enum class Wait : uint8_t {
  kForRays,
  kForScene,
  kForPages,
  kForNetwork,
  kForPieces,
  kForMemory,
  kForKeepers
};
using WaitSeconds = std::array<double, 7>;

// Measures the throughput and idle time of a worker's compute threads. It uses wall time, so it
// reveals a machine that is throttled or shared, which CPU time would hide.
class ThreadMeter {
 public:
  static constexpr Duration kPeriod = 200ms;

  explicit ThreadMeter(uint32_t threads) : threads_(threads) {}

  void begin_turn(Instant now) {
    advance(now);
    ++turns_;
  }
  // `taken` rays came from the queue, and `born` more were cast on the way.
  void end_turn(Instant now, uint64_t taken, uint64_t born) {
    advance(now);
    FERRY_ASSERT(turns_ > 0);
    --turns_;
    taken_now_ += taken;
    rays_ += taken + born;
  }

  // Charges the threads' idle time to `cause` from now on.
  void wait(Instant now, Wait cause) {
    advance(now);
    cause_ = cause;
  }
  // The idle time since the start, summed over the threads.
  const WaitSeconds& waits(Instant now) {
    advance(now);
    return waits_;
  }

  uint32_t turns() const { return turns_; }
  // About how many rays the threads have recently taken from the inbox in one kPeriod.
  uint64_t taken_in_a_period() const { return max(taken_now_, taken_before_); }
  // Both are totals since the start. Busy time is summed over the threads, and includes open turns.
  uint64_t rays() const { return rays_; }
  Duration busy(Instant now) const { return busy_ + (now - last_change_) * min(turns_, threads_); }

 private:
  void advance(Instant now) {
    busy_ = busy(now);
    waits_[static_cast<size_t>(cause_)] +=
        seconds(now - last_change_) * (threads_ - min(turns_, threads_));
    last_change_ = now;
    if (now - period_start_ < kPeriod) return;
    period_start_ = now;
    taken_before_ = taken_now_;
    taken_now_ = 0;
  }

  uint32_t threads_;
  uint32_t turns_ = 0;
  Instant last_change_;
  Duration busy_{};
  Wait cause_ = Wait::kForRays;
  WaitSeconds waits_{};
  uint64_t rays_ = 0;
  Instant period_start_;
  uint64_t taken_now_ = 0;
  uint64_t taken_before_ = 0;
};

}  // namespace ferry
