#pragma once

#include <array>
#include <deque>

#include "simulator/disk_latency.h"
#include "simulator/timeline.h"

namespace ferry::simulator {

// The CPU time that the loop takes for each thing that it does.
struct LoopCosts {
  Duration task{};
  Duration message{};   // To send or to receive,
  Duration kilobyte{};  // and for each kilobyte of it.
};

// What a process gets from the machine that it runs on. Faults change it as the process runs.
struct Hardware {
  static constexpr uint32_t kMaxThreads = 3;

  uint32_t threads = 1;
  Duration compute_time = 2ms;  // Of a typical task.
  Duration disk_time = 1ms;
  int slowness = 1;
  Duration wall_clock_error{};
  // If there are none, the loop takes no time. Otherwise it does one thing at a time, and shares
  // the cores of the compute threads.
  std::optional<LoopCosts> loop_costs;
};

// One life of a node, from its start until it is destroyed, after which none of its events run.
// Offloaded work waits for a thread, happens at one moment, and is reported at a later one.
class Process final : public Runtime {
 public:
  using Logger = std::function<void(const std::string&)>;

  // Its steady clock gains `drift` thousandths. `disk` is null if it has none. `name` names its
  // random streams.
  Process(Timeline& timeline, const Hardware& hardware, int drift, Logger logger,
          DiskLatency* disk = nullptr, const std::string& name = "a process");

  Instant now() const override;
  double unix_seconds() const override;
  uint64_t random() override { return role_random_.bits(); }
  Usage usage() const override { return {seconds(computed_)}; }
  void after(Duration delay, Task task) override;
  void run_in(Pool pool, Task work, Task done) override;
  void write_log(const LogEntry& entry) override { logger_(entry.message); }

  // As `after`, in true time.
  void post(Duration delay, Task task);
  // At once, or when the pause is over.
  void run(Task task);

  // Called by offloaded work that knows its cost, which then takes this long and no typical time.
  void spend(Duration time) { spent_ = time; }
  // Keeps the loop busy for as long as a message of this size would.
  void handle_message(size_t bytes);

  // Has `inspect` called now and then, between the process's callbacks. It returns how many of the
  // timeline's events are to pass before the next call. It adds no event, so the trace is the same.
  void set_inspector(std::function<uint64_t()> inspect) { inspect_ = std::move(inspect); }

  // Its clock goes on, and it notices nothing.
  void pause();
  void resume();
  bool is_paused() const { return paused_; }
  uint32_t pauses() const { return pauses_; }

 private:
  struct Offloaded {
    Task work;
    Task done;
  };
  struct Threads {
    std::deque<Offloaded> waiting;
    uint32_t busy = 0;
  };

  void start_work(Pool pool);
  Duration work_at_once(const Task& work, Duration typical);
  void occupy_loop(Duration time);
  void run_waiting();

  Timeline& timeline_;
  RandomStream role_random_;
  RandomStream random_;  // For its clock and its threads.
  const Hardware& hardware_;
  const Duration clock_offset_;
  const int64_t clock_rate_;  // In thousandths.
  Logger logger_;
  DiskLatency* const disk_;
  std::array<Threads, 2> pools_;
  Duration computed_{};
  bool paused_ = false;
  uint32_t pauses_ = 0;
  std::deque<Task> overdue_;
  std::deque<Task> waiting_;  // For the loop, which is busy.
  Time loop_free_{};
  Duration taken_by_loop_{};  // From the compute threads, and not yet added to any of their tasks.
  std::optional<Duration> spent_;
  std::function<uint64_t()> inspect_;
  uint64_t next_inspection_ = 0;  // A count of events.
  Lifetime lifetime_;
};

}  // namespace ferry::simulator
