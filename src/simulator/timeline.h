#pragma once

#include <unordered_map>
#include <vector>

#include "runtime/runtime.h"
#include "simulator/random_stream.h"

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
//
// Each source of chance has a stream of its own, so that one more draw or message in a role changes
// no other source's numbers. A stream depends only on the seed, on its name, and on how many
// streams of that name came before it, as the earlier lives of a process do.
class Timeline {
 public:
  using Task = Runtime::Task;

  // Another `timing` gives the same story with other timing streams. The environment variable
  // FERRY_SIMULATOR_TIMING is added to it, to show whether a test depends on its luck.
  Timeline(uint64_t seed, bool verbose, uint64_t timing = 0);

  Time now() const { return now_; }
  void after(Duration delay, Task task);
  // Runs the next event. Throws a Violation if time has stopped passing.
  void step();
  void run_for(Duration duration);
  // Looks at the condition once in each `period`, and returns whether it came to hold in time.
  bool run_until(const std::function<bool()>& condition, Duration limit, Duration period);

  uint64_t seed() const { return seed_; }
  // Makes a stream for the story: the machines, the frames, the faults and what people do.
  RandomStream story_stream(std::string_view name);
  // Makes a stream for the details that any change to a role moves: delays, lost packets, torn
  // files and the roles' own random numbers.
  RandomStream timing_stream(std::string_view name);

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

  const uint64_t seed_;
  const uint64_t timing_;
  std::unordered_map<uint64_t, uint64_t> streams_made_;  // By the hash of their name.
  const bool verbose_;
  std::vector<Event> heap_;
  Time now_{};
  uint64_t next_serial_ = 0;
  uint64_t events_ = 0;
  uint64_t events_at_this_moment_ = 0;
  uint64_t trace_ = 0;
};

}  // namespace ferry::simulator
