#pragma once

#include <atomic>
#include <mutex>

#include "base/hash.h"
#include "base/system/reserved_array.h"
#include "scene/texture.h"

namespace ferry {

// Pages of textures and masks in a bounded amount of memory, shared by all threads. Any page may
// take any slot, so nothing is evicted until all are full. A read takes no lock and, for a page in
// steady use, writes nothing: the index is under a sequence lock that only an eviction disturbs.
// Pages are named by content.
class PageCache {
 public:
  // Memory is touched only as pages arrive.
  explicit PageCache(uint64_t bytes);

  // These return false, or nothing, if the page is not in the cache.
  bool read(const BlobId& texture, const TexelQuad& quad, Texels& texels) const;
  bool contains(const BlobId& texture, uint32_t offset) const {
    Texels ignored;
    return read(texture, {.page = {offset}}, ignored);
  }
  std::optional<uint32_t> word(const BlobId& blob, uint32_t offset, uint32_t place) const;
  bool copy(const BlobId& texture, uint32_t offset, std::span<uint8_t> page) const;

  // A read waits for memory twice. To spare many reads that, call the first of these for them all,
  // and then the second.
  void prefetch_entry(const BlobId& texture, const TexelQuad& quad) const;
  void prefetch_texels(const BlobId& texture, const TexelQuad& quad) const;

  // The page must have passed its checksum.
  void insert(const BlobId& texture, uint32_t offset, ByteView page);
  // Frees memory at once. Does nothing if the cache is already that small.
  void shrink_to(uint64_t bytes);
  // Restores the size that the cache was made with.
  void grow_back();

  uint64_t resident_bytes() const;
  // The number of pages ever inserted, and whether those since an earlier count would fill the
  // cache.
  uint64_t arrivals() const;
  bool has_turned_over_since(uint64_t arrivals) const;

 private:
  static constexpr size_t kPageWords = kMaxPageBytes / 4;
  static constexpr uint32_t kNoSlot = ~0U;

  struct Key {
    uint64_t low = 0;  // Never zero, but in an empty entry.
    uint32_t high = 0;

    static Key of(const BlobId& texture, uint32_t offset);
  };
  // Of the index, which is probed linearly and is at most half full.
  struct Entry {
    uint64_t key_low;
    uint32_t key_high;
    uint32_t slot;
  };

  static uint32_t slots_in(uint64_t bytes);

  uint32_t find(const Key& key) const;
  // Calls `take` with the words of the page, if it is there. Only its last call counts.
  bool with_page(const Key& key, auto take) const;
  uint32_t take_slot();
  void evict(uint32_t slot);
  void enter(uint32_t slot);
  void set_entry(uint64_t place, const Entry& entry);
  void grow_index();

  const uint32_t slots_;
  uint32_t capacity_;
  ReservedArray<Entry> index_;
  ReservedArray<Key> keys_;  // This and the next two are by slot.
  ReservedArray<bool> used_;
  ReservedArray<std::array<uint32_t, kPageWords>> pages_;
  std::atomic<uint64_t> index_mask_ = 1;
  std::atomic<uint64_t> version_ = 0;  // Odd while entries are being moved or removed.

  // On a cache line that readers do not share.
  alignas(64) mutable std::mutex writer_;
  uint32_t filled_ = 0;
  uint32_t hand_ = 0;
  uint64_t arrivals_ = 0;
};

}  // namespace ferry
