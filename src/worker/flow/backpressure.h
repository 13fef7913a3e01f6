#pragma once

#include <map>

#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// Chooses the homes that a worker with a long queue tells to slow down. A home has one window for
// all its rays, so to tell one that sends little here would idle it and relieve nothing. At first
// only the heaviest senders are told, and the rest as the queue goes on growing.
class Backpressure {
 public:
  void note_arrival(WorkerNumber home, uint64_t bytes, Instant now) {
    if (now - faded_at_ >= kHalfLife) fade(now);
    heaviest_ = std::max(heaviest_, senders_[home].bytes += bytes);
  }

  // `length` is the queue's, over that at which it counts as long.
  bool should_tell(WorkerNumber home, double length, Instant now) {
    if (length < 1) return false;
    Sender& sender = senders_[home];
    const double least_share = kFirstShare * (kLengthToTellAll - length) / (kLengthToTellAll - 1);
    if (now - sender.told_at < kSpacing ||
        static_cast<double>(sender.bytes) < least_share * static_cast<double>(heaviest_)) {
      return false;
    }
    sender.told_at = now;
    return true;
  }

 private:
  struct Sender {
    uint64_t bytes = 0;
    Instant told_at;
  };

  static constexpr Duration kHalfLife = 200ms;
  static constexpr Duration kSpacing = 50ms;
  static constexpr double kFirstShare = 0.5;  // Of what the heaviest sends.
  static constexpr double kLengthToTellAll = 3;

  void fade(Instant now) {
    const int64_t halvings = std::min<int64_t>((now - faded_at_) / kHalfLife, 63);
    for (auto& entry : senders_) entry.second.bytes >>= halvings;
    heaviest_ >>= halvings;
    faded_at_ = now;
  }

  std::map<WorkerNumber, Sender> senders_;
  uint64_t heaviest_ = 0;
  Instant faded_at_;
};

}  // namespace ferry
