#include "bake/bake_budget.h"

#include <malloc.h>
#include <tbb/parallel_for.h>

#include "base/error.h"

namespace ferry {

void BakeBudget::require(uint64_t bytes, const std::string& what) const {
  if (bytes <= available_) return;
  throw BadInput("{} needs {} of memory, and --memory {} leaves {} for it", what,
                 format_size(bytes), format_size(limit_), format_size(available_));
}

size_t BakeBudget::lanes_for(uint64_t bytes) const {
  return clamp<size_t>(available_ / max<uint64_t>(bytes, 1), 1,
                       tbb::this_task_arena::max_concurrency());
}

void BakeBudget::set_aside(uint64_t bytes, const std::string& what) {
  require(bytes, what);
  available_ -= bytes;
}

BakeBudget::Reservation::Reservation(BakeBudget& budget, uint64_t bytes, const std::string& what)
    : budget_(budget), bytes_(bytes) {
  budget.require(bytes, what);
  std::unique_lock lock(budget.mutex_);
  budget.freed_.wait(lock, [&] { return budget.in_use_ + bytes <= budget.available_; });
  budget.in_use_ += bytes;
}

BakeBudget::Reservation::~Reservation() {
  const std::lock_guard lock(budget_.mutex_);
  budget_.in_use_ -= bytes_;
  budget_.freed_.notify_all();
}

void limit_allocator_slack(uint64_t limit) {
  const uint64_t per_thread = limit / 16 / tbb::this_task_arena::max_concurrency();
  const auto threshold = static_cast<int>(clamp(per_thread, 128 * kKilobyte, 16 * kMegabyte));
  mallopt(M_MMAP_THRESHOLD, threshold);
  mallopt(M_TRIM_THRESHOLD, 2 * threshold);
  // Limits malloc's arenas, because memory freed in one is of no use to another's threads, nor to
  // the next phase.
  mallopt(M_ARENA_MAX, static_cast<int>(clamp<uint64_t>(limit / (16 * kMegabyte), 1, 1024)));
}

void release_free_memory() { malloc_trim(0); }

void for_each_index(size_t count, size_t lanes, const std::function<void(size_t)>& body) {
  // The context is isolated, or a failure in an outer loop would cancel this one, which would
  // return as if it were done.
  tbb::task_group_context context(tbb::task_group_context::isolated);
  std::atomic<size_t> next = 0;
  const auto lane = [&](size_t) {
    for (size_t index = next++; index < count && !context.is_group_execution_cancelled();
         index = next++) {
      body(index);
    }
  };
  tbb::parallel_for(size_t{0}, min(lanes, count), lane, tbb::simple_partitioner(), context);
}

void run_within(BakeBudget& budget, size_t count,
                const std::function<BudgetedTask(size_t)>& describe,
                const std::function<void(size_t)>& body) {
  if (count == 0) return;
  uint64_t total = 0;
  for (size_t index = 0; index < count; ++index) total += describe(index).memory;
  for_each_index(count, budget.lanes_for(total / count), [&](size_t index) {
    const BudgetedTask task = describe(index);
    budget.run(task.memory, task.what, [&] { body(index); });
  });
  release_free_memory();
}

}  // namespace ferry
