#pragma once

#include <tbb/task_group.h>

#include <atomic>
#include <exception>
#include <mutex>

namespace ferry {

// Runs tasks on the calling TBB arena, with a limit on how many may exist at once. A task that
// finds no room runs on the thread that brought it, so nobody waits and tasks may add tasks.
class BoundedTasks {
 public:
  explicit BoundedTasks(size_t limit) : limit_(limit) {}
  // Drops the tasks that have not begun, and waits for the others.
  ~BoundedTasks() {
    stopped_ = true;
    group_.wait();
  }

  // Throws what an earlier task threw, if one did.
  template <typename Task>
  void run(Task task) {
    rethrow();
    if (pending_.fetch_add(1) >= limit_) {
      --pending_;
      return task();
    }
    group_.run([this, task = std::move(task)] {
      try {
        if (!stopped_) task();
      } catch (...) {
        const std::lock_guard lock(mutex_);
        if (!error_) error_ = std::current_exception();
        stopped_ = true;
      }
      --pending_;
    });
  }

  void finish() {
    group_.wait();
    rethrow();
  }

 private:
  void rethrow() {
    if (!stopped_) return;
    const std::lock_guard lock(mutex_);
    if (error_) std::rethrow_exception(error_);
  }

  size_t limit_;
  std::atomic<size_t> pending_ = 0;
  std::atomic<bool> stopped_ = false;
  std::mutex mutex_;
  std::exception_ptr error_;
  tbb::task_group group_;
};

}  // namespace ferry
