#pragma once

#include "scene/blobs.h"
#include "scene/page_cache.h"

namespace ferry {

// A blob that stays on its disk, and is read a page at a time through a cache. It is checked
// against its id once, when each page's checksum is taken. It is safe to share between threads.
class PagedBlob {
 public:
  static uint64_t resident_bytes(uint64_t size) {
    return divide_up(size, kPageBytes) * sizeof(uint64_t);
  }

  // The source and the cache must outlive it. This and `word` throw what the source throws.
  PagedBlob(const BlobSource& blobs, const BlobId& id, uint64_t size, PageCache& cache);

  uint64_t size() const { return size_; }
  // The four bytes from a multiple of four.
  uint32_t word(uint64_t offset) const;

 private:
  static constexpr uint64_t kPageBytes = 4096;
  static_assert(kPageBytes <= kMaxPageBytes);

  bool take_checksums();

  const BlobSource& blobs_;
  BlobId id_;
  uint64_t size_;
  PageCache& cache_;
  std::vector<uint64_t> checksums_;
};

}  // namespace ferry
