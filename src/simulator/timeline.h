#pragma once

#include <vector>

#include "base/sampling/random.h"
#include "runtime/runtime.h"

namespace ferry::simulator {

// True time, since the simulation began. No node can read it.
using Time = Duration;

// A promise was broken. It is not an Error, so no role can catch it.
class Violation : public Halt {
 public:
  template <typename... Args>
  explicit Violation(fmt::format_string<Args...> format, Args&&... args)
      : Halt(fmt::format(format, std::forward<Args>(args)...)) {}
};

// All the time and all the chance in one simulated world. Events run one at a time, and those of
// the same moment in the order in which they were made, so a seed decides everything.
class Timeline {
 public:
  using Task = Runtime::Task;

  Timeline(uint64_t seed, bool verbose) : random_(seed), verbose_(verbose) {}

  Time now() const { return now_; }
  void after(Duration delay, Task task);
  // Runs the next event. Throws a Violation if time has stopped passing.
  void step();
  void run_for(Duration duration);
  // Looks at the condition once in each `period`, and returns whether it came to hold in time.
  bool run_until(const std::function<bool()>& condition, Duration limit, Duration period);

  Random& random() { return random_; }
  Duration between(Duration least, Duration most);
  // As likely to be in one octave as in any other.
  Duration spread(Duration least, Duration most);
  template <typename Items>
  auto& one_of(Items& items) {
    return items[random_.below(std::size(items))];
  }

  // Two runs with the same trace did the same things at the same times.
  void add_to_trace(uint64_t value) { trace_ = hash_of(trace_, value); }
  uint64_t trace() const { return trace_; }
  uint64_t events() const { return events_; }

  template <typename... Args>
  void log(std::string_view who, fmt::format_string<Args...> format, Args&&... args) const {
    if (!verbose_) return;
    fmt::print("{:9.4f} {:<9} {}\n", seconds(now_), who,
               fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  struct Event {
    Time due;
    uint64_t serial;
    Task task;

    friend bool operator>(const Event& a, const Event& b) {
      return a.due != b.due ? a.due > b.due : a.serial > b.serial;
    }
  };

  Random random_;
  const bool verbose_;
  std::vector<Event> heap_;
  Time now_{};
  uint64_t next_serial_ = 0;
  uint64_t events_ = 0;
  uint64_t events_at_this_moment_ = 0;
  uint64_t trace_ = 0;
};

}  // namespace ferry::simulator
