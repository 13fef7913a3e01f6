#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace ferry {

// Fewer than a node's link makes at once, so that a frame's tiles need not wait behind a push.
inline constexpr uint32_t kMostUploadsOfAWorker = 8;

// A congestion window: how much may be on its way to or from the store. A server takes all that it
// is sent, and goes on with calls that have timed out, so the window must close long before any
// does. It grows by a quarter in each round of prompt calls, and halves in each round of calls that
// are late or fail (StoreLink::prompt_time). See journal/pacing-the-store.md.
class StoreWindow {
 public:
  struct Sizes {
    double least;
    double first;
    double most;
  };

  explicit StoreWindow(const Sizes& sizes) : sizes_(sizes) {}

  // After a rest it starts afresh, since the store may have other callers by then.
  double size(Instant now) const {
    return now - last_news_ < kLifetime ? size_ : std::min(size_, sizes_.first);
  }

  // Takes the amounts of calls that have ended. A window that is half empty has proved nothing.
  void hear(double prompt, double late, double in_use, Instant now) {
    size_ = size(now);
    if (2 * in_use >= size_) size_ += prompt / 4;
    size_ = std::clamp(size_ - late / 2, sizes_.least, sizes_.most);
    last_news_ = now;
  }
  // For a window that counts calls.
  void hear_of_one(bool is_prompt, size_t under_way, Instant now) {
    hear(is_prompt ? 1 : 0, is_prompt ? 0 : 1, static_cast<double>(under_way), now);
  }

 private:
  static constexpr Duration kLifetime = 10s;

  const Sizes sizes_;
  double size_ = sizes_.first;
  Instant last_news_;
};

}  // namespace ferry
