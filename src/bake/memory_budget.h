#pragma once

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <condition_variable>
#include <mutex>
#include <string>

#include "bake/pile.h"

namespace ferry {

// Memory that tasks take turns to use. It, and not the number of threads, limits how many run.
class MemoryBudget {
 public:
  // `limit` is the whole process's, and `available` what tasks may use of it.
  MemoryBudget(uint64_t limit, uint64_t available) : limit_(limit), available_(available) {}

  uint64_t available() const { return available_; }

  // For what stays resident. Call it only while no task runs.
  void set_aside(uint64_t bytes, const std::string& what);
  void give_back(uint64_t bytes) { available_ += bytes; }

  // Waits until `bytes` are free, and holds them while `task` runs. Throws BadInput, which starts
  // with `what` and gives the figures, if they never could be. A task may not call it again.
  template <typename Task>
  void run(uint64_t bytes, const std::string& what, Task task) {
    const Reservation reservation(*this, bytes, what);
    // Otherwise a task that waits within TBB could take up another that waits for its memory.
    tbb::this_task_arena::isolate(task);
  }

 private:
  class Reservation {
   public:
    Reservation(MemoryBudget& budget, uint64_t bytes, const std::string& what);
    ~Reservation();
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;

   private:
    MemoryBudget& budget_;
    uint64_t bytes_;
  };

  void require(uint64_t bytes, const std::string& what) const;

  uint64_t limit_;
  uint64_t available_;
  uint64_t in_use_ = 0;
  std::mutex mutex_;
  std::condition_variable freed_;
};

// Stops the C library from keeping freed memory for each thread, beyond a small part of `limit`.
// It holds for the rest of the process.
void limit_allocator_slack(uint64_t limit);
// Hands back to the system what one phase freed and the next may not reuse.
void release_free_memory();

// Calls `body(index)` in parallel, for bodies so long that each is worth a task of its own.
template <typename Body>
void for_each_index(size_t count, Body body) {
  // A loop within another that fails must not return as if it were done.
  tbb::task_group_context context(tbb::task_group_context::isolated);
  tbb::parallel_for(size_t{0}, count, body, tbb::simple_partitioner(), context);
}

enum class Scan { kKeep, kConsume };

// Calls `visit(records)` for each batch, in parallel. A visit may use a few batches' worth of
// memory.
template <typename T, typename Visit>
void scan(Pile<T>& pile, Scan mode, MemoryBudget& budget, Visit visit) {
  const std::string what = "reading temporary files";
  for_each_index(pile.batch_count(), [&](size_t batch) {
    budget.run(6 * kBatchBytes, what, [&] {
      std::vector<T> records;
      mode == Scan::kKeep ? pile.read(batch, records) : pile.take(batch, records);
      visit(std::span<const T>(records));
    });
  });
}

}  // namespace ferry
