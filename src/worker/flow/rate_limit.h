#pragma once

#include "base/math/math.h"
#include "runtime/runtime.h"
#include "worker/flow/flush_policy.h"

namespace ferry {

// How many bytes of the rays of one pass of a job a worker may send to one peer in a period. This
// is congestion control, and its signal is the rays that the peer returns because its queue is
// long. At the end of each period the allowance becomes
//
//   max(allowance / 4, sent - returned / 2)               if any were returned,
//   max(2 * sent, allowance moved towards `initial`)      otherwise.
//
// So it starts slowly, never runs far ahead of what is really sent, and falls in proportion to this
// worker's part in the congestion. It holds back no ray that is for another peer.
class RateLimit {
 public:
  static constexpr Duration kPeriod = 100ms;

  // What may still be sent in this period.
  uint64_t room(Instant now, uint64_t initial) {
    if (now - period_start_ >= kPeriod) start_period(now, initial);
    return allowance_ - min(allowance_, sent_);
  }
  void note_sent(uint64_t bytes) { sent_ += bytes; }
  void note_returned(uint64_t bytes) { returned_ += bytes; }

 private:
  static constexpr uint64_t kLeast = 64;
  static constexpr int kPeriodsRemembered = 20;

  void start_period(Instant now, uint64_t initial) {
    static const bool off = knob("NOLIMIT", 0);
    if (off) { allowance_ = 1e12; } else if (now - period_start_ > kPeriodsRemembered * kPeriod) {
      allowance_ = initial;
    } else if (returned_ > 0) {
      allowance_ = max(allowance_ / 4, sent_ - min(sent_, returned_ / 2));
    } else {
      const uint64_t resting = clamp(initial, allowance_ * 7 / 8, 2 * allowance_);
      allowance_ = max(2 * sent_, resting);
    }
    allowance_ = max(allowance_, kLeast);
    period_start_ = now;
    sent_ = returned_ = 0;
  }

  Instant period_start_;
  uint64_t allowance_ = 0;
  uint64_t sent_ = 0;
  uint64_t returned_ = 0;
};

}  // namespace ferry
