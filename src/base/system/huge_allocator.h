#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <new>

namespace ferry {

// For a large array that is read at random, and on small pages would mostly miss the TLB. Only the
// huge pages that the array fills are asked for, so it takes no more memory than its size.
template <typename T>
struct HugeAllocator {
  using value_type = T;

  static constexpr size_t kPageBytes = size_t{2} << 20;

  T* allocate(size_t count) {
    const size_t bytes = count * sizeof(T);
    void* const start = operator new(bytes, alignment_of(bytes));
    if (bytes >= kPageBytes) madvise(start, bytes - bytes % kPageBytes, MADV_HUGEPAGE);
    return static_cast<T*>(start);
  }
  void deallocate(T* start, size_t count) {
    operator delete(start, alignment_of(count * sizeof(T)));
  }
  bool operator==(const HugeAllocator&) const = default;

 private:
  static std::align_val_t alignment_of(size_t bytes) {
    return std::align_val_t{bytes >= kPageBytes ? kPageBytes : alignof(T)};
  }
};

}  // namespace ferry
