#pragma once

#include <list>
#include <optional>

#include "simulator/timeline.h"

namespace ferry::simulator {

// Makes a simulated disk slow, or makes it hang. A simulated thread cannot block inside a call, so
// the call takes effect at once, and the task that made it then keeps its thread and withholds its
// result for as long as its calls would have taken.
class DiskLatency {
 public:
  enum class Call { kRead, kWrite, kSpace };
  enum class Hang {
    kWrites,  // As a frozen file system.
    kReads,
    kEverything,
    kOneRead,  // As a bad sector that the device retries for ever, while other calls go through.
  };
  // The calls of one task that are still to be waited for.
  struct Debt {
    std::vector<Duration> delays;
    bool hangs = false;
  };

  DiskLatency(Timeline& timeline, uint32_t disk)
      : timeline_(timeline),
        random_(timeline.timing_stream(fmt::format("delays of disk {}", disk))) {}

  void hang(Hang kind);
  // Lets the hung calls return.
  void thaw();
  // Each read and write takes from half of this to all of it. Zero ends that, for calls in progress
  // too.
  void set_delay(Duration delay);
  // Its process has died. A restart cures a hang, since the worker could not start otherwise.
  void forget_tasks();

  // The disk calls it for each call. Throws a Violation if the role's loop is making the call.
  void charge(Call call);
  void run_on_loop(const Timeline::Task& task);
  Debt run_offloaded(const Timeline::Task& work);
  // Calls `done` when the calls have returned, which may be at once.
  void pay(Debt debt, Timeline::Task done);

  Duration longest_wait() const;
  // For how long a call has been hung.
  Duration hung_for() const;
  bool is_sound() const { return !hang_ && delay_ == Duration{}; }
  bool has_ever_hung() const { return has_ever_hung_; }

 private:
  struct Waiting {
    Debt debt;
    Timeline::Task done;
    Time since;
    uint64_t serial = 0;  // Of the timer that ends its current delay.
  };

  void wake_after(Waiting& task, Duration delay);

  Timeline& timeline_;
  RandomStream random_;
  std::optional<Hang> hang_;
  bool has_hung_a_call_ = false;  // Since `hang`.
  bool has_ever_hung_ = false;
  Duration delay_{};
  bool is_on_loop_ = false;
  std::optional<Debt> running_;
  std::list<Waiting> waiting_;  // The one that has waited longest is first.
  uint64_t serials_ = 0;
};

}  // namespace ferry::simulator
