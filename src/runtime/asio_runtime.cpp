#include "runtime/asio_runtime.h"

#include <pthread.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <map>
#include <random>

#include "base/system/resources.h"

namespace ferry {
namespace {

// The steady clock starts at boot, which may have been a moment ago.
constexpr Duration kClockStart = 24h * 365;

std::mt19937_64 seeded_by_the_system() {
  std::random_device system;
  std::seed_seq seed{system(), system(), system(), system()};
  return std::mt19937_64(seed);
}

// The name is what `top -H`, `perf` and bench/watch_machine.py show.
void name_this_thread(Runtime::Pool pool) {
  [[maybe_unused]] thread_local const int once =
      pthread_setname_np(pthread_self(), pool == Runtime::Pool::kCompute ? "compute" : "disk");
}

}  // namespace

struct AsioRuntime::Parts {
  Parts(const std::string& name, uint32_t compute_threads, const LogStyle& style)
      : log(name, style), compute(compute_threads) {}

  Log log;
  std::mt19937_64 chance = seeded_by_the_system();
  asio::io_context loop{1};
  // One system timer serves all the timers, so setting any but the earliest costs no system call.
  asio::steady_timer alarm{loop};
  std::multimap<Instant, Task> timers;
  asio::thread_pool compute;
  asio::thread_pool disk{kDiskThreads};
};

AsioRuntime::AsioRuntime(const std::string& name, uint32_t compute_threads, const LogStyle& style)
    : parts_(std::make_unique<Parts>(name, compute_threads, style)) {}

AsioRuntime::~AsioRuntime() { join_pools(); }

void AsioRuntime::run() {
  sample_this_thread();
  const ScopedActivity doing(Activity::kNetwork);
  const auto even_when_idle = asio::make_work_guard(parts_->loop);
  parts_->loop.run();
  parts_->loop.restart();
}

void AsioRuntime::join_pools() {
  parts_->compute.stop();
  parts_->disk.stop();
  parts_->compute.join();
  parts_->disk.join();
}

void AsioRuntime::post(Task task) { asio::post(parts_->loop, std::move(task)); }

void AsioRuntime::stop() { parts_->loop.stop(); }

void AsioRuntime::flush_log() { parts_->log.flush(); }

asio::io_context& AsioRuntime::loop() { return parts_->loop; }

Instant AsioRuntime::now() const {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now()) + kClockStart;
}

double AsioRuntime::unix_seconds() const {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

uint64_t AsioRuntime::random() { return parts_->chance(); }

Runtime::Usage AsioRuntime::usage() const {
  return {cpu_seconds_used(), peak_resident_bytes(), sampled_seconds(), resident_bytes()};
}

void AsioRuntime::after(Duration delay, Task task) {
  if (delay <= Duration{}) return post(std::move(task));
  const auto added = parts_->timers.emplace(now() + delay, std::move(task));
  if (added == parts_->timers.begin()) set_alarm();
}

void AsioRuntime::set_alarm() {
  parts_->alarm.expires_at(parts_->timers.begin()->first - kClockStart);
  parts_->alarm.async_wait([this](std::error_code superseded) {
    if (!superseded) run_due_tasks();
  });
}

void AsioRuntime::run_due_tasks() {
  auto& timers = parts_->timers;
  for (const Instant due = now(); !timers.empty() && timers.begin()->first <= due;) {
    timers.extract(timers.begin()).mapped()();
  }
  if (!timers.empty()) set_alarm();
}

void AsioRuntime::run_in(Pool pool, Task work, Task done) {
  asio::post(
      pool == Pool::kCompute ? parts_->compute : parts_->disk,
      [&loop = parts_->loop, pool, work = std::move(work), done = std::move(done)]() mutable {
        name_this_thread(pool);
        sample_this_thread();
        work();
        asio::post(loop, [work = std::move(work), done = std::move(done)]() mutable {
          work = nullptr;
          done();
        });
      });
}

void AsioRuntime::write_log(const LogEntry& entry) { parts_->log.write(entry); }

}  // namespace ferry
