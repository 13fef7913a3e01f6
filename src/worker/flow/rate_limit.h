#pragma once

#include "base/math/math.h"
#include "runtime/runtime.h"
#include "worker/flow/flush_policy.h"

namespace ferry {

// How many rays of one pass of a job a worker may send to one peer in a period. This is congestion
// control, and its signal is the rays that the peer returns because its queue is long. At the end
// of each period the allowance becomes
//
//   max(allowance / 4, sent - returned / 2)       if any were returned;
//   max(allowance, 1.25 x sent)                   if some were in the last second;
//   max(7/8 x allowance, 2 x sent, initial)       otherwise.
//
// So it starts slowly, never runs far ahead of what is really sent, and falls in proportion to this
// worker's part in the congestion. It holds back no ray that is for another peer.
class RateLimit {
 public:
  static constexpr Duration kPeriod = 100ms;

  // Takes as many of `rays` from the allowance as it has left, and gives their number.
  uint64_t take(uint64_t rays, Instant now, uint64_t initial) {
    static const bool off = knob("NOLIMIT", 0);
    if (off) return rays;
    if (now - period_start_ >= kPeriod) start_period(now, initial);
    const uint64_t taken = min(rays, allowance_ - sent_);
    sent_ += taken;
    return taken;
  }
  void note_returned(uint64_t rays, Instant now) {
    returned_ += rays;
    last_return_ = now;
  }

 private:
  static constexpr uint64_t kLeast = 4;
  static constexpr Duration kMemory = 1s;

  void start_period(Instant now, uint64_t initial) {
    static const double growth = knob("GROWTH", 1.25);
    if (now - period_start_ > kMemory) {
      allowance_ = initial;
    } else if (returned_ > 0) {
      allowance_ = max(allowance_ / 4, sent_ - min(sent_, returned_ / 2));
    } else if (now - last_return_ < kMemory) {
      allowance_ = max<uint64_t>(allowance_, sent_ * growth);
    } else {
      allowance_ = max(max(allowance_ * 7 / 8, 2 * sent_), initial);
    }
    allowance_ = max(allowance_, kLeast);
    period_start_ = now;
    sent_ = returned_ = 0;
  }

  Instant period_start_;
  Instant last_return_;
  uint64_t allowance_ = 0;
  uint64_t sent_ = 0;
  uint64_t returned_ = 0;
};

}  // namespace ferry
