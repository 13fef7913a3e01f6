#pragma once

#include <cstddef>
#include <deque>
#include <mutex>
#include <vector>

#include "base/system/reserved_array.h"

namespace ferry {

// Memory for thousands of small records of one size that rays read at random. It keeps them side by
// side, in huge pages if the process has room for those, so that they need few entries of the TLB.
// A record's place is used again, and never given back. Safe on any thread.
class RecordPool {
 public:
  explicit RecordPool(size_t record_bytes);

  void* take();  // It starts a cache line.
  void give_back(void* record);

 private:
  const size_t record_bytes_;
  std::mutex mutex_;
  std::deque<Reservation> slabs_;
  size_t filled_;  // Bytes of the last slab.
  std::vector<void*> free_;
};

// For `std::allocate_shared`. Each type has one pool, which outlives all its records.
template <typename T>
struct PooledAllocator {
  using value_type = T;

  PooledAllocator() = default;
  template <typename Other>
  PooledAllocator(const PooledAllocator<Other>& /*other*/) {}

  T* allocate(size_t /*one*/) { return static_cast<T*>(pool().take()); }
  void deallocate(T* record, size_t /*one*/) { pool().give_back(record); }
  friend bool operator==(PooledAllocator, PooledAllocator) = default;

 private:
  static RecordPool& pool() {
    static auto* const kPool = new RecordPool(sizeof(T));
    return *kPool;
  }
};

}  // namespace ferry
