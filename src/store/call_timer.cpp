#include "store/call_timer.h"

namespace ferry {

CallTimer::Call::Call(CallTimer& timer) : timer_(timer) {
  const std::lock_guard lock(timer_.mutex_);
  start_ = timer_.starts_.insert(timer_.starts_.end(), Clock::now());
}

CallTimer::Call::~Call() {
  const std::lock_guard lock(timer_.mutex_);
  timer_.starts_.erase(start_);
}

void CallTimer::Call::note_progress() {
  const std::lock_guard lock(timer_.mutex_);
  *start_ = Clock::now();
  timer_.starts_.splice(timer_.starts_.end(), timer_.starts_, start_);
}

std::chrono::microseconds CallTimer::longest_wait() const {
  const std::lock_guard lock(mutex_);
  if (starts_.empty()) return {};
  return std::chrono::floor<std::chrono::microseconds>(Clock::now() - starts_.front());
}

}  // namespace ferry
