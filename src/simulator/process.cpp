#include "simulator/process.h"

#include "base/math/math.h"

namespace ferry::simulator {
namespace {

constexpr uint32_t kDiskThreads = 4;
constexpr double kUnixSecondsAtStart = 1.8e9;
constexpr Duration kTimerSlack = 200us;
// A free thread takes any of the oldest few tasks.
constexpr size_t kReorderedTasks = 4;

}  // namespace

Process::Process(Timeline& timeline, const Hardware& hardware, int drift, Logger logger,
                 DiskLatency* disk, const std::string& name)
    : timeline_(timeline),
      role_random_(timeline.timing_stream("role of " + name)),
      random_(timeline.timing_stream("threads of " + name)),
      hardware_(hardware),
      clock_offset_(random_.between(24h, 2400h)),
      clock_rate_(1000 + drift),
      logger_(std::move(logger)),
      disk_(disk) {}

Instant Process::now() const {
  return Instant(clock_offset_ + timeline_.now() * clock_rate_ / 1000);
}

double Process::unix_seconds() const {
  return kUnixSecondsAtStart + seconds(timeline_.now() + hardware_.wall_clock_error);
}

void Process::after(Duration delay, Task task) {
  if (delay > Duration{}) delay = delay * 1000 / clock_rate_ + random_.between(2us, kTimerSlack);
  post(delay, std::move(task));
}

void Process::post(Duration delay, Task task) {
  timeline_.after(delay, lifetime_.guard([this, task = std::move(task)]() mutable {
    if (inspect_ && timeline_.events() >= next_inspection_)
      next_inspection_ = timeline_.events() + inspect_();
    run(std::move(task));
  }));
}

void Process::run(Task task) {
  if (paused_) return overdue_.push_back(std::move(task));
  if (hardware_.loop_costs) {
    waiting_.push_back(std::move(task));
    if (waiting_.size() == 1) run_waiting();
    return;
  }
  if (disk_ == nullptr) return task();
  disk_->run_on_loop(task);
}

void Process::run_waiting() {
  if (loop_free_ <= timeline_.now()) {
    occupy_loop(hardware_.loop_costs->task);
    waiting_.front()();
    waiting_.pop_front();
  }
  if (!waiting_.empty())
    timeline_.after(loop_free_ - timeline_.now(), lifetime_.guard([this] { run_waiting(); }));
}

void Process::handle_message(size_t bytes) {
  if (const std::optional<LoopCosts>& costs = hardware_.loop_costs)
    occupy_loop(costs->message + costs->kilobyte * static_cast<int64_t>(bytes) / 1024);
}

void Process::occupy_loop(Duration time) {
  loop_free_ = std::max(loop_free_, timeline_.now()) + time;
  if (pools_[static_cast<size_t>(Pool::kCompute)].busy == hardware_.threads) taken_by_loop_ += time;
}

// Does the work now, and returns the simulated time that it takes.
Duration Process::work_at_once(const Task& work, Duration typical) {
  spent_.reset();
  work();
  return spent_.value_or(typical) + std::exchange(taken_by_loop_, {});
}

void Process::pause() {
  paused_ = true;
  ++pauses_;
}

void Process::resume() {
  paused_ = false;
  for (const Task& task : std::exchange(overdue_, {})) task();
}

void Process::run_in(Pool pool, Task work, Task done) {
  pools_[static_cast<size_t>(pool)].waiting.push_back({std::move(work), std::move(done)});
  start_work(pool);
}

void Process::start_work(Pool pool) {
  Threads& threads = pools_[static_cast<size_t>(pool)];
  const bool computes = pool == Pool::kCompute;
  if (threads.waiting.empty() || threads.busy == (computes ? hardware_.threads : kDiskThreads))
    return;
  ++threads.busy;
  const auto chosen =
      threads.waiting.begin() + random_.below(min(threads.waiting.size(), kReorderedTasks));
  Offloaded task = std::move(*chosen);
  threads.waiting.erase(chosen);

  const Duration typical = computes ? hardware_.compute_time : hardware_.disk_time;
  Duration length = random_.spread(typical / 4, typical * 4) * hardware_.slowness;
  if (computes && hardware_.loop_costs) {
    length = work_at_once(task.work, length);
    computed_ += length / hardware_.slowness;
    // The thread goes on to its next task without waiting for the loop.
    return timeline_.after(length, lifetime_.guard([this, &threads, done = std::move(task.done)] {
      --threads.busy;
      start_work(Pool::kCompute);
      run(done);
    }));
  }
  if (computes) computed_ += length / hardware_.slowness;
  Task finish = [this, &threads, pool, done = std::move(task.done)] {
    --threads.busy;
    start_work(pool);
    done();
  };
  if (disk_ == nullptr) {
    post(random_.between({}, length), std::move(task.work));
    return post(length, std::move(finish));
  }
  const auto debt = std::make_shared<DiskLatency::Debt>();
  post(random_.between({}, length),
       [this, debt, work = std::move(task.work)] { *debt = disk_->run_offloaded(work); });
  post(length, [this, debt, finish = std::move(finish)] {
    disk_->pay(*debt, [this, finish] { run(finish); });
  });
}

}  // namespace ferry::simulator
