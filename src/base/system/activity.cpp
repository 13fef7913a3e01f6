#include "base/system/activity.h"

#include <unistd.h>

#include <csignal>
#include <ctime>

namespace ferry {
namespace {

// The kernel looks at CPU timers only on its ticks, which are often further apart than this.
constexpr long kPeriodNanoseconds = 3'000'000;

std::array<std::atomic<int64_t>, kActivityCount> charged_nanoseconds;
thread_local constinit int64_t last_sample = 0;

int64_t thread_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// A sample stands for all the time since the last, so the sum is exact however late they come.
void take_sample(int) {
  const int64_t now = thread_nanoseconds();
  charged_nanoseconds[static_cast<size_t>(ScopedActivity::current())] += now - last_sample;
  last_sample = now;
}

// If the system cannot give the thread a timer, its time is reported as unexplained, and nothing
// else is affected.
class ThreadTimer {
 public:
  ThreadTimer() {
    struct sigaction action {};
    action.sa_handler = take_sample;
    action.sa_flags = SA_RESTART;
    sigaction(SIGVTALRM, &action, nullptr);

    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = SIGVTALRM;  // SIGPROF is left to profilers.
    event._sigev_un._tid = gettid();
    last_sample = thread_nanoseconds();
    exists_ = timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) == 0;
    const itimerspec period{{0, kPeriodNanoseconds}, {0, kPeriodNanoseconds}};
    if (exists_) timer_settime(timer_, 0, &period, nullptr);
  }
  ~ThreadTimer() {
    if (exists_) timer_delete(timer_);
  }
  ThreadTimer(const ThreadTimer&) = delete;
  ThreadTimer& operator=(const ThreadTimer&) = delete;

 private:
  timer_t timer_{};
  bool exists_ = false;
};

}  // namespace

void sample_this_thread() { thread_local const ThreadTimer timer; }

ActivitySeconds sampled_seconds() {
  ActivitySeconds seconds{};
  for (size_t i = 0; i < kActivityCount; ++i)
    seconds[i] = static_cast<double>(charged_nanoseconds[i].load()) * 1e-9;
  return seconds;
}

}  // namespace ferry
