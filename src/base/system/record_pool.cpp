#include "base/system/record_pool.h"

#include <sanitizer/asan_interface.h>

#include "base/math/math.h"

namespace ferry {

RecordPool::RecordPool(size_t record_bytes)
    : record_bytes_(divide_up<size_t>(record_bytes, 64) * 64), filled_(kHugePageBytes) {}

void* RecordPool::take() {
  const std::lock_guard lock(mutex_);
  if (!free_.empty()) {
    void* const record = free_.back();
    free_.pop_back();
    ASAN_UNPOISON_MEMORY_REGION(record, record_bytes_);
    return record;
  }
  if (filled_ + record_bytes_ > kHugePageBytes) {
    slabs_.emplace_back(kHugePageBytes);
    filled_ = 0;
  }
  filled_ += record_bytes_;
  return static_cast<char*>(slabs_.back().start()) + filled_ - record_bytes_;
}

void RecordPool::give_back(void* record) {
  const std::lock_guard lock(mutex_);
  ASAN_POISON_MEMORY_REGION(record, record_bytes_);
  free_.push_back(record);
}

}  // namespace ferry
