#include "scene/page_cache.h"

#include <cstring>
#include <utility>

#include "base/error.h"

namespace ferry {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr auto kAcquire = std::memory_order_acquire;
constexpr auto kRelease = std::memory_order_release;

}  // namespace

PageCache::PageCache(uint64_t bytes)
    : set_count_(max<size_t>(1, bytes / (sizeof(Set) + size_t{kWays} * kMaxPageBytes))),
      sets_(std::make_unique<Set[]>(set_count_)),
      words_(std::make_unique_for_overwrite<uint32_t[]>(set_count_ * kWays * kPageWords)) {}

// A writer stores an odd version first, and all else with release. So a reader that acquires any
// new word then sees a changed version.
bool PageCache::read(const BlobId& texture, const TexelQuad& quad, Texels& texels) const {
  const Key key(texture, quad.page.offset);
  const size_t index = set_of(key);
  const Set& set = sets_[index];
  for (int way = 0; way < kWays; ++way) {
    if (set.keys_low[way].load(kRelaxed) != key.low) continue;
    const Slot& slot = set.slots[way];
    const uint32_t version = slot.version.load(kAcquire);
    if (version == 0 || version % 2 == 1 || set.keys_low[way].load(kAcquire) != key.low ||
        slot.key_high.load(kAcquire) != key.high) {
      continue;
    }
    const std::array<uint32_t, 4> places = quad.places();
    for (int i = 0; i < 4; ++i) {
      texels[i] = std::atomic_ref(words_of(index, way)[places[i]]).load(kAcquire);
    }
    if (!slot.used.load(kRelaxed)) slot.used.store(true, kRelaxed);
    return slot.version.load(kRelaxed) == version;
  }
  return false;
}

void PageCache::insert(const BlobId& texture, uint32_t offset, ByteView page) {
  FERRY_ASSERT(page.size() <= kMaxPageBytes);
  const Key key(texture, offset);
  const size_t index = set_of(key);
  Set& set = sets_[index];
  const std::lock_guard lock(set.writer);
  for (int way = 0; way < kWays; ++way) {
    if (set.keys_low[way].load(kRelaxed) == key.low && set.slots[way].key_high == key.high) return;
  }

  // The clock: pass over pages that were used since the hand last came by, for one turn at most.
  for (int passed = 0; passed < kWays && set.slots[set.hand].used.exchange(false); ++passed) {
    set.hand = (set.hand + 1) % kWays;
  }
  const int way = std::exchange(set.hand, (set.hand + 1) % kWays);
  Slot& slot = set.slots[way];
  const uint32_t version = slot.version.load(kRelaxed);
  if (version == 0) ++filled_;

  slot.version.store(version + 1, kRelaxed);
  set.keys_low[way].store(key.low, kRelease);
  slot.key_high.store(key.high, kRelease);
  uint32_t* words = words_of(index, way);
  for (size_t i = 0; i < page.size() / 4; ++i) {
    uint32_t word = 0;
    std::memcpy(&word, &page[i * 4], 4);
    std::atomic_ref(words[i]).store(word, kRelease);
  }
  slot.version.store(version + 2, kRelease);
}

}  // namespace ferry
