#include "bake/memory_budget.h"

#include <malloc.h>

#include "base/error.h"

namespace ferry {

void MemoryBudget::require(uint64_t bytes, const std::string& what) const {
  if (bytes <= available_) return;
  throw BadInput("{} needs {} of memory, and --memory {} leaves {} for it", what,
                 format_size(bytes), format_size(limit_), format_size(available_));
}

void MemoryBudget::set_aside(uint64_t bytes, const std::string& what) {
  require(bytes, what);
  available_ -= bytes;
}

MemoryBudget::Reservation::Reservation(MemoryBudget& budget, uint64_t bytes,
                                       const std::string& what)
    : budget_(budget), bytes_(bytes) {
  budget.require(bytes, what);
  std::unique_lock lock(budget.mutex_);
  budget.freed_.wait(lock, [&] { return budget.in_use_ + bytes <= budget.available_; });
  budget.in_use_ += bytes;
}

MemoryBudget::Reservation::~Reservation() {
  const std::lock_guard lock(budget_.mutex_);
  budget_.in_use_ -= bytes_;
  budget_.freed_.notify_all();
}

void limit_allocator_slack(uint64_t limit) {
  const uint64_t per_thread = limit / 16 / tbb::this_task_arena::max_concurrency();
  const auto threshold = static_cast<int>(clamp(per_thread, 128 * kKilobyte, 16 * kMegabyte));
  mallopt(M_MMAP_THRESHOLD, threshold);
  mallopt(M_TRIM_THRESHOLD, 2 * threshold);
}

void release_free_memory() { malloc_trim(0); }

}  // namespace ferry
