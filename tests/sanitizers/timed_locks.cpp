// The thread sanitizer of clang 14 does not know the call with which std::timed_mutex waits on the
// steady clock, so it would take that mutex to be unlocked. The linker puts this in its place.

#include <pthread.h>

#include <chrono>

int lock_until(pthread_mutex_t* mutex, clockid_t clock,
               const timespec* deadline) asm("__wrap_pthread_mutex_clocklock");

int lock_until(pthread_mutex_t* mutex, clockid_t clock, const timespec* deadline) {
  using namespace std::chrono;
  const auto since_epoch = [](timespec time) {
    return seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
  };
  timespec now{};
  clock_gettime(clock, &now);
  const nanoseconds end =
      system_clock::now().time_since_epoch() + since_epoch(*deadline) - since_epoch(now);
  const timespec by_the_calendar{end / 1s, (end % 1s).count()};
  return pthread_mutex_timedlock(mutex, &by_the_calendar);
}
