#pragma once

#include <chrono>
#include <list>
#include <mutex>

namespace ferry {

// Times the blocking calls that are in progress, so that another thread can tell that one has hung.
// Safe on any thread. Its lock is never held during a call, so asking it never blocks.
class CallTimer {
 public:
  using Clock = std::chrono::steady_clock;

  // One call, which is timed for as long as this object lives.
  class Call {
   public:
    explicit Call(CallTimer& timer);
    ~Call();
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;

    // Restarts the call's clock. A big transfer does so after each piece, so that its size does not
    // make it look hung.
    void note_progress();

   private:
    CallTimer& timer_;
    std::list<Clock::time_point>::iterator start_;
  };

  // The longest that a call in progress has gone without progress. Zero if there is no call.
  std::chrono::microseconds longest_wait() const;

 private:
  mutable std::mutex mutex_;
  std::list<Clock::time_point> starts_;  // The oldest is first.
};

}  // namespace ferry
