#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/hash.h"
#include "scene/texture.h"

namespace ferry {

// Texture pages in a fixed amount of memory, shared by all threads. A read takes no lock and, for a
// page in steady use, writes nothing: each slot is a sequence lock, and a read that races with an
// eviction reports a miss. Pages are named by content, so they stay valid from scene to scene.
class PageCache {
 public:
  explicit PageCache(uint64_t bytes);

  // False if the page is not here.
  bool read(const BlobId& texture, const TexelQuad& quad, Texels& texels) const;
  bool contains(const BlobId& texture, uint32_t offset) const {
    Texels ignored;
    return read(texture, {.page = {offset}}, ignored);
  }
  // The page must have passed is_intact_page.
  void insert(const BlobId& texture, uint32_t offset, ByteView page);

  // Memory is touched only as pages arrive.
  uint64_t resident_bytes() const {
    return filled_.load(std::memory_order_relaxed) * kMaxPageBytes;
  }

 private:
  static constexpr int kWays = 8;
  static constexpr size_t kPageWords = kMaxPageBytes / 4;

  struct Slot {
    std::atomic<uint64_t> key_high;
    std::atomic<uint32_t> version;  // Odd while the slot is being written; zero if it never was.
    mutable std::atomic<bool> used;
  };
  struct alignas(64) Set {
    std::array<std::atomic<uint64_t>, kWays> keys_low;
    std::array<Slot, kWays> slots;
    std::mutex writer;
    int hand = 0;
  };
  struct Key {
    uint64_t low;
    uint64_t high;

    Key(const BlobId& texture, uint32_t offset)
        : low(scramble(texture.low + offset)), high(texture.high) {}
  };

  size_t set_of(const Key& key) const { return (key.low >> 32) * set_count_ >> 32; }
  uint32_t* words_of(size_t set, int way) const {
    return &words_[(set * kWays + way) * kPageWords];
  }

  size_t set_count_;
  std::unique_ptr<Set[]> sets_;
  std::unique_ptr<uint32_t[]> words_;
  std::atomic<uint64_t> filled_ = 0;
};

}  // namespace ferry
