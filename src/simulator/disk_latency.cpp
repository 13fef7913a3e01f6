#include "simulator/disk_latency.h"

#include <algorithm>
#include <utility>

namespace ferry::simulator {

void DiskLatency::hang(Hang kind) {
  hang_ = kind;
  has_hung_a_call_ = false;
  has_ever_hung_ = true;
}

void DiskLatency::thaw() {
  hang_.reset();
  for (Waiting& task : waiting_) {
    if (task.debt.hangs) wake_after(task, {});
  }
}

void DiskLatency::set_delay(Duration delay) {
  delay_ = delay;
  if (delay > Duration{}) return;
  for (Waiting& task : waiting_) {
    task.debt.delays.clear();
    if (!task.debt.hangs) wake_after(task, {});
  }
}

void DiskLatency::forget_tasks() {
  waiting_.clear();
  hang_.reset();
}

void DiskLatency::charge(Call call) {
  if (!running_) {
    if (is_on_loop_) throw Violation("a role's loop has made a call to the disk, which may block");
    return;
  }
  const bool hangs = hang_ == Hang::kEverything ||
                     (hang_ == Hang::kWrites && call == Call::kWrite) ||
                     (hang_ == Hang::kReads && call == Call::kRead) ||
                     (hang_ == Hang::kOneRead && call == Call::kRead && !has_hung_a_call_);
  has_hung_a_call_ |= hangs;
  running_->hangs |= hangs;
  if (delay_ > Duration{} && call != Call::kSpace)
    running_->delays.push_back(random_.between(delay_ / 2, delay_));
}

void DiskLatency::run_on_loop(const Timeline::Task& task) {
  const bool was_on_loop = std::exchange(is_on_loop_, true);
  task();
  is_on_loop_ = was_on_loop;
}

DiskLatency::Debt DiskLatency::run_offloaded(const Timeline::Task& work) {
  running_ = Debt{};
  work();
  return *std::exchange(running_, std::nullopt);
}

void DiskLatency::pay(Debt debt, Timeline::Task done) {
  debt.hangs &= hang_.has_value();
  if (delay_ == Duration{}) debt.delays.clear();
  if (!debt.hangs && debt.delays.empty()) return done();
  Waiting& task = waiting_.emplace_back(Waiting{std::move(debt), std::move(done), timeline_.now()});
  if (task.debt.hangs) return;
  const Duration first = task.debt.delays.back();
  task.debt.delays.pop_back();
  wake_after(task, first);
}

void DiskLatency::wake_after(Waiting& task, Duration delay) {
  task.debt.hangs = false;
  task.serial = ++serials_;
  timeline_.after(delay, [this, serial = task.serial] {
    const auto woken = std::ranges::find(waiting_, serial, &Waiting::serial);
    if (woken == waiting_.end()) return;
    Waiting rest = std::move(*woken);
    waiting_.erase(woken);
    pay(std::move(rest.debt), std::move(rest.done));
  });
}

Duration DiskLatency::longest_wait() const {
  return waiting_.empty() ? Duration{} : timeline_.now() - waiting_.front().since;
}

Duration DiskLatency::hung_for() const {
  const auto hung = std::ranges::find_if(waiting_, [](const Waiting& w) { return w.debt.hangs; });
  return hung == waiting_.end() ? Duration{} : timeline_.now() - hung->since;
}

}  // namespace ferry::simulator
