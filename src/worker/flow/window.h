#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/runtime.h"

namespace ferry {

// How much credit a home may have out, and so how many of its rays can exist. It is steered once a
// round, when a window's worth has come home: down if any worker said that it was busy, and up if
// none did and the window was what held the home back.
class Window {
 public:
  // At their least, 64 homes together cannot fill half of one worker's pool; more than that rely on
  // shedding, or their batches would be tiny. They start at four times the least, since a path
  // seldom has a ray in flight for every fourth credit.
  Window(uint64_t pool_rays, size_t homes)
      : least_(std::max<uint64_t>(64, pool_rays / 2 / std::clamp<size_t>(homes, 1, 64))),
        most_(std::max(least_, 4 * pool_rays)),
        size_(std::min(most_, 4 * least_)) {}

  uint64_t size() const { return size_; }

  // How long a ray may wait for a message and delay nothing, because it would otherwise only wait
  // in some busy worker's queue. It rises by steps, so that the window can open to cover it.
  Duration slack(Instant now) const { return now - last_busy_ < kBusyMemory ? slack_ : Duration{}; }

  void note_full() { was_full_ = true; }

  void note_busy(Instant now) {
    slack_ = slack(now);
    last_busy_ = now;
    heard_busy_ = true;
    if (was_cut_ || now - last_cut_ < kCutSpacing) return;
    size_ = std::max(least_, size_ * 3 / 4);
    slack_ = std::min(kMostSlack, 2 * slack_ + kLeastSlack);
    last_cut_ = now;
    was_cut_ = true;
    returned_ = 0;
  }

  void note_returned(uint64_t credit) {
    returned_ += credit;
    if (returned_ < size_) return;
    const uint64_t growth = last_cut_ == Instant{} ? size_ : size_ / 4;
    if (was_full_ && !heard_busy_) size_ = std::min(most_, size_ + growth);
    returned_ = 0;
    was_full_ = heard_busy_ = was_cut_ = false;
  }

 private:
  // Paths that stay at home can make a round far shorter than the queue that a notice speaks of.
  static constexpr Duration kCutSpacing = 300ms;
  static constexpr Duration kBusyMemory = 5s;
  static constexpr Duration kLeastSlack = 30ms;
  static constexpr Duration kMostSlack = 250ms;

  uint64_t least_;
  uint64_t most_;
  uint64_t size_;
  uint64_t returned_ = 0;
  Duration slack_{};
  Instant last_busy_;
  Instant last_cut_;
  bool was_full_ = false;
  bool heard_busy_ = false;
  bool was_cut_ = false;
};

}  // namespace ferry
