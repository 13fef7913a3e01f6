#pragma once

#include "base/math/math.h"
#include "runtime/runtime.h"

namespace ferry {

// How many rays a receiver would trace before a sender's next ray.
enum class QueueLength : uint8_t { kShort, kMiddling, kLong };

// A congestion window, as in TCP: the number of rays of one pass of a job that may be in flight to
// one peer. Now and then the sender puts a probe behind its rays, and the peer echoes it with its
// QueueLength. An echo acknowledges all the rays before its probe, so the peer keeps no state and a
// lost message leaks nothing. Once a round trip the window is
// - halved, if the queue is long;
// - grown by a fifth, if the queue is middling and the window held rays back;
// - multiplied by four, if the queue is short and the window held rays back.
//
// Only an echo lets more rays go, so a peer that is dead, or cannot keep up with its sockets, gets
// one window from each sender and no more.
class SendWindow {
 public:
  struct Grant {
    uint64_t rays = 0;
    std::optional<uint64_t> probe;  // If set, a probe with this position must follow the rays.
    bool is_urgent = false;         // The probe and its echo should not wait for a batch.
  };

  explicit SendWindow(uint64_t size) : size_(max(size, kLeast)) {}

  Grant take(uint64_t rays, Instant now) {
    Grant grant{min(rays, confirmed_ + size_ - min(confirmed_ + size_, sent_))};
    sent_ += grant.rays;
    const bool is_full = grant.rays < rays;
    was_full_ |= is_full;
    const bool is_probe_due = probed_ < sent_ || now - probed_at_ >= kProbePatience;
    if (sent_ - probed_ >= size_ / 2 || (is_full && is_probe_due)) {
      grant.probe = probed_ = sent_;
      grant.is_urgent = is_full && queue_ == QueueLength::kShort;
      probed_at_ = now;
    }
    return grant;
  }

  void hear_echo(uint64_t position, QueueLength queue) {
    if (position > sent_ || position <= confirmed_) return;
    confirmed_ = position;
    queue_ = queue;
    if (position <= round_end_) return;
    if (queue == QueueLength::kLong) {
      size_ = max(size_ / 2, kLeast);
    } else if (was_full_) {
      size_ = queue == QueueLength::kShort ? 4 * size_ : size_ + size_ / 5;
    }
    round_end_ = sent_;
    was_full_ = false;
  }

 private:
  static constexpr uint64_t kLeast = 16;
  static constexpr Duration kProbePatience = 1s;

  uint64_t size_;
  // These four are positions in the stream of rays, like TCP's sequence numbers.
  uint64_t sent_ = 0;
  uint64_t probed_ = 0;
  uint64_t confirmed_ = 0;
  uint64_t round_end_ = 0;
  Instant probed_at_;
  QueueLength queue_ = QueueLength::kShort;
  bool was_full_ = false;
};

}  // namespace ferry
