#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>

#include "base/error.h"
#include "base/system/activity.h"
#include "runtime/boundary.h"
#include "runtime/log_entry.h"

namespace ferry {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
// On one node's own steady clock, which started long enough ago that Instant{} is the distant past.
// Instants never travel, so no promise rests on two clocks agreeing.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Exponential backoff: `first`, doubled for each of the first four failures.
inline Duration backed_off(Duration first, uint32_t failures) {
  return first * (1 << std::min(failures, 4U));
}

// The value that some work returned, or the explanation of what it threw.
template <typename T>
struct Result {
  std::optional<T> value;
  std::string error;
};

// A role's source of time, threads and randomness, which the simulator can replace. A role is a
// state machine on one thread, called the loop. Every method here is called on the loop, and every
// callback runs on it, asynchronously. The loop must not block, so all slow work is offloaded.
class Runtime {
 public:
  using Task = std::function<void()>;
  enum class Pool { kCompute, kDisk };

  struct Usage {
    double cpu_seconds = 0;
    uint64_t peak_bytes = 0;  // The most that the process has had resident.
    ActivitySeconds activities{};
    uint64_t resident_bytes = 0;
  };

  virtual ~Runtime() = default;

  virtual Instant now() const = 0;
  virtual double unix_seconds() const = 0;  // For people to read; it may jump.
  virtual uint64_t random() = 0;
  virtual Usage usage() const = 0;

  virtual void after(Duration delay, Task task) = 0;
  // Runs `work` on another thread, in no promised order, and then `done` on the loop.
  virtual void run_in(Pool pool, Task work, Task done) = 0;
  virtual void write_log(const LogEntry& entry) = 0;

  // Like `run_in`, but passes `done` the Result of `work`.
  template <typename Work, typename Done>
  void offload(Pool pool, Work work, Done done) {
    auto result = std::make_shared<Result<std::invoke_result_t<Work>>>();
    run_in(
        pool,
        [result, work = std::move(work)]() mutable {
          try {
            result->value = work();
          } catch (const std::exception& caught) {
            result->error = explain_caught(caught);
          }
        },
        [this, result, done = std::move(done)]() mutable {
          if (result->error.starts_with(kInternalError)) warn("{}", result->error);
          done(std::move(*result));
        });
  }

  // Like `offload`, for work that returns nothing. `done` gets the error's message, or an empty
  // string.
  void try_in(Pool pool, Task work, std::function<void(const std::string& error)> done) {
    offload(
        pool,
        [work = std::move(work)] {
          work();
          return true;
        },
        [done = std::move(done)](const Result<bool>& result) { done(result.error); });
  }

  template <typename... Args>
  void info(fmt::format_string<Args...> format, Args&&... args) {
    write_log(LogEntry::of(LogEntry::Level::kInfo, format, std::forward<Args>(args)...));
  }
  template <typename... Args>
  void warn(fmt::format_string<Args...> format, Args&&... args) {
    write_log(LogEntry::of(LogEntry::Level::kWarning, format, std::forward<Args>(args)...));
  }
};

// Joins `count` concurrent operations. Each calls the returned task once, and the last call runs
// `done`.
inline Runtime::Task countdown(size_t count, Runtime::Task done) {
  const auto shared = std::make_shared<std::pair<size_t, Runtime::Task>>(count, std::move(done));
  return [shared] {
    FERRY_ASSERT(shared->first > 0);
    if (--shared->first == 0) shared->second();
  };
}

// Keeps callbacks from reaching an object that has been destroyed. The object has one as a member,
// and wraps its callbacks with `guard`.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <typename Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

  // Runs `task` after each period, for as long as the object lives.
  void every(Runtime& runtime, Duration period, const Runtime::Task& task) const {
    runtime.after(period, guard([this, &runtime, period, task] {
                    every(runtime, period, task);
                    task();
                  }));
  }

 private:
  std::shared_ptr<const bool> token_ = std::make_shared<bool>();
};

// Runs a task once after a delay, however often it is asked to meanwhile. So a burst of events that
// each call for the same work costs one run of it. The task does not run once the timer has gone.
class CoalescingTimer {
 public:
  // Does nothing if a task is pending. The task itself may start the timer again.
  template <typename Task>
  void start(Runtime& runtime, Duration delay, Task task) {
    if (is_pending_) return;
    is_pending_ = true;
    runtime.after(delay, lifetime_.guard([this, task = std::move(task)] {
      is_pending_ = false;
      task();
    }));
  }
  bool is_pending() const { return is_pending_; }

 private:
  bool is_pending_ = false;
  Lifetime lifetime_;
};

// Runs a task at the earliest of the times that it has been set for, and is then unset.
class Alarm {
 public:
  Alarm(Runtime& runtime, Runtime::Task task) : runtime_(runtime), task_(std::move(task)) {}

  void ring_by(Instant time) {
    if (time >= due_) return;
    due_ = time;
    runtime_.after(std::max(Duration{}, time - runtime_.now()), lifetime_.guard([this, time] {
      if (due_ != time) return;
      unset();
      task_();
    }));
  }
  void unset() { due_ = Instant::max(); }

 private:
  Runtime& runtime_;
  const Runtime::Task task_;
  Instant due_ = Instant::max();
  Lifetime lifetime_;
};

}  // namespace ferry
