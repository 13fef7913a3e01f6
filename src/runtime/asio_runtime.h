#pragma once

#include "runtime/log.h"
#include "runtime/runtime.h"

namespace asio {
class io_context;
}

namespace ferry {

// The Runtime of a real process. Nothing in it polls, so its CPU time is working time. Tasks that
// are due together run in the order that they were given, and sockets get a turn between a task
// and those that it adds. What a task captured is destroyed on the loop, as soon as it has run.
class AsioRuntime final : public Runtime {
 public:
  static constexpr uint32_t kDiskThreads = 4;

  // The log goes to standard error, with `name` on each line.
  AsioRuntime(const std::string& name, uint32_t compute_threads, const LogStyle& style = {});
  ~AsioRuntime() override;

  // Makes the calling thread the loop, until `stop`.
  void run();
  // Waits for the work that is running, and starts no more. Then the roles may be destroyed.
  void join_pools();

  // Any thread may call these three, and write to the log.
  void post(Task task);
  void stop();
  // Call it before the process exits, or the last lines of the log may be lost.
  void flush_log();

  asio::io_context& loop();

  Instant now() const override;
  double unix_seconds() const override;
  uint64_t random() override;
  Usage usage() const override;
  void after(Duration delay, Task task) override;
  void run_in(Pool pool, Task work, Task done) override;
  void write_log(const LogEntry& entry) override;

 private:
  struct Parts;

  void set_alarm();
  void run_due_tasks();

  std::unique_ptr<Parts> parts_;
};

}  // namespace ferry
