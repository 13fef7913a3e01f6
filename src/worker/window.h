#pragma once

#include <cstdint>

#include "base/math.h"

namespace ferry {

// How much credit a home may have out, and so how many of its rays can exist. It is steered once a
// round, when a window's worth has come home: down if any worker said that it was busy, and up if
// none did and the window was what held the home back.
class Window {
 public:
  // At first, all the homes together cannot fill half of one worker's pool.
  Window(uint64_t pool_rays, size_t homes)
      : size_(max<uint64_t>(kLeast, pool_rays / 2 / max<size_t>(homes, 1))),
        most_(max(kLeast, 4 * pool_rays)) {}

  uint64_t size() const { return size_; }

  void note_full() { was_full_ = true; }

  void note_busy(uint64_t credit_out) {
    if (was_cut_) return;
    size_ = max(kLeast, min(size_, credit_out) * 3 / 4);
    was_cut_ = true;
    ever_cut_ = true;
    returned_ = 0;
  }

  void note_returned(uint64_t credit) {
    returned_ += credit;
    if (returned_ < size_) return;
    if (was_full_ && !was_cut_) size_ = min(most_, size_ + (ever_cut_ ? size_ / 8 : size_ / 2));
    returned_ = 0;
    was_full_ = was_cut_ = false;
  }

 private:
  static constexpr uint64_t kLeast = 64;

  uint64_t size_;
  uint64_t most_;
  uint64_t returned_ = 0;
  bool was_full_ = false;
  bool was_cut_ = false;
  bool ever_cut_ = false;
};

}  // namespace ferry
