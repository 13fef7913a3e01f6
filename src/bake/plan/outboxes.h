#pragma once

#include <oneapi/tbb/mutex.h>

#include "bake/plan/task_plan.h"
#include "bake/survey.h"

namespace ferry {

// Gathers items for many tasks at once, within a fixed memory, and hands each task's over in
// chunks. It calls `sent` once all of a task's have been taken.
class Outboxes {
 public:
  // `expected` has the number of items that will come for each task, or zero if none is wanted.
  Outboxes(std::span<const uint64_t> expected, uint64_t memory, const Survey& survey,
           TaskPlan::TakeChunk take, TaskPlan::TaskSent sent);

  // Safe from many threads.
  template <typename T>
  void add(size_t task, const T& item) {
    Outbox& outbox = outboxes_[task];
    if (outbox.full == 0) return;
    std::unique_lock lock(outbox.mutex);
    if (--outbox.unseen < 0) return;
    outbox.waiting.of<T>().push_back(item);
    if (outbox.unseen > 0 && outbox.waiting.size() * kHeft<T> < outbox.full) return;
    Items items = std::exchange(outbox.waiting, {});
    lock.unlock();
    hand_over(task, std::move(items));
  }
  // Whether exactly the expected number has come for every task. All have then been handed over.
  bool are_complete() const;

 private:
  struct Outbox {
    uint64_t full = 0;  // Zero if it is not wanted.
    tbb::mutex mutex;
    Items waiting;
    int64_t unseen = 0;
    std::atomic<uint64_t> untaken = 0;  // Items, like `unseen`.
  };

  void hand_over(size_t task, Items items);

  const Survey& survey_;
  const TaskPlan::TakeChunk take_;
  const TaskPlan::TaskSent sent_;
  std::vector<Outbox> outboxes_;
};

}  // namespace ferry
