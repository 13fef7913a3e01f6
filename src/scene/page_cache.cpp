#include "scene/page_cache.h"

#include <cstring>

#include "base/error.h"
#include "geometry/simd.h"

namespace ferry {
namespace {

// A writer stores an odd version first, and all else with release. So a reader that acquires
// anything new then sees a changed version.
template <typename T>
T load(T& shared) {
  return std::atomic_ref(shared).load(std::memory_order_acquire);
}
template <typename T>
void store(T& shared, T value) {
  std::atomic_ref(shared).store(value, std::memory_order_release);
}

}  // namespace

PageCache::Key PageCache::Key::of(const BlobId& texture, uint32_t offset) {
  return {scramble(texture.low + offset) | uint64_t{1} << 63, static_cast<uint32_t>(texture.high)};
}

uint32_t PageCache::slots_in(uint64_t bytes) {
  constexpr uint64_t kSlotBytes = kMaxPageBytes + 4 * sizeof(Entry) + sizeof(Key) + sizeof(bool);
  return static_cast<uint32_t>(clamp<uint64_t>(bytes / kSlotBytes, 1, 1 << 30));
}

PageCache::PageCache(uint64_t bytes)
    : slots_(slots_in(bytes)),
      capacity_(slots_),
      index_(std::bit_ceil(size_t{capacity_} * 2)),
      keys_(capacity_),
      used_(capacity_),
      pages_(capacity_) {}

bool PageCache::with_page(const Key& key, auto take) const {
  const auto try_unlocked = [&] {
    const uint32_t slot = find(key);
    if (slot == kNoSlot) return false;
    take(pages_[slot].data());
    if (!load(used_[slot])) store(used_[slot], true);
    return true;
  };
  const uint64_t version = version_.load(std::memory_order_acquire);
  const bool found = try_unlocked();
  if (version % 2 == 0 && version_.load(std::memory_order_relaxed) == version) return found;
  const std::lock_guard lock(writer_);
  return try_unlocked();
}

bool PageCache::read(const BlobId& texture, const TexelQuad& quad, Texels& texels) const {
  return with_page(Key::of(texture, quad.page.offset), [&](uint32_t* words) {
    const std::array<uint32_t, 4> places = quad.places();
    texels = {load(words[places[0]]), load(words[places[1]]), load(words[places[2]]),
              load(words[places[3]])};
  });
}

void PageCache::prefetch_entry(const BlobId& texture, const TexelQuad& quad) const {
  prefetch(&index_[Key::of(texture, quad.page.offset).low & index_mask_]);
}

void PageCache::prefetch_texels(const BlobId& texture, const TexelQuad& quad) const {
  const uint32_t slot = find(Key::of(texture, quad.page.offset));
  if (slot == kNoSlot) return;
  prefetch(&used_[slot]);
  for (const uint32_t place : quad.places()) prefetch(&pages_[slot][place]);
}

std::optional<uint32_t> PageCache::word(const BlobId& blob, uint32_t offset, uint32_t place) const {
  uint32_t value = 0;
  const auto take = [&](uint32_t* words) { value = load(words[place]); };
  return with_page(Key::of(blob, offset), take) ? std::optional(value) : std::nullopt;
}

// While a writer is at work the answer may be wrong, but it is always some slot or none.
inline uint32_t PageCache::find(const Key& key) const {
  const uint64_t mask = index_mask_.load(std::memory_order_acquire);
  for (uint64_t step = 0; step <= mask; ++step) {
    Entry& entry = index_[(key.low + step) & mask];
    const uint64_t low = load(entry.key_low);
    if (low == key.low && load(entry.key_high) == key.high) return load(entry.slot);
    if (low == 0) break;
  }
  return kNoSlot;
}

bool PageCache::copy(const BlobId& texture, uint32_t offset, std::span<uint8_t> page) const {
  FERRY_ASSERT(page.size() <= kMaxPageBytes);
  const std::lock_guard lock(writer_);
  const uint32_t slot = find(Key::of(texture, offset));
  if (slot == kNoSlot) return false;
  std::memcpy(page.data(), pages_[slot].data(), page.size());
  store(used_[slot], true);
  return true;
}

void PageCache::insert(const BlobId& texture, uint32_t offset, ByteView page) {
  FERRY_ASSERT(page.size() <= kMaxPageBytes);
  const Key key = Key::of(texture, offset);
  const std::lock_guard lock(writer_);
  if (find(key) != kNoSlot) return;
  const uint32_t slot = take_slot();
  uint32_t* words = pages_[slot].data();
  for (size_t i = 0; i < page.size() / 4; ++i) {
    uint32_t word = 0;
    std::memcpy(&word, &page[i * 4], 4);
    store(words[i], word);
  }
  keys_[slot] = key;
  enter(slot);
  ++arrivals_;
}

void PageCache::shrink_to(uint64_t bytes) {
  const std::lock_guard lock(writer_);
  capacity_ = min(capacity_, slots_in(bytes));
  if (filled_ <= capacity_) return;
  while (filled_ > capacity_) evict(--filled_);
  pages_.release_from(capacity_);
}

void PageCache::grow_back() {
  const std::lock_guard lock(writer_);
  capacity_ = slots_;
}

uint64_t PageCache::resident_bytes() const {
  const std::lock_guard lock(writer_);
  return uint64_t{filled_} * kMaxPageBytes;
}

uint64_t PageCache::arrivals() const {
  const std::lock_guard lock(writer_);
  return arrivals_;
}

bool PageCache::has_turned_over_since(uint64_t arrivals) const {
  const std::lock_guard lock(writer_);
  return arrivals_ - arrivals >= capacity_;
}

uint32_t PageCache::take_slot() {
  if (filled_ < capacity_) {
    if (uint64_t{filled_} * 2 > index_mask_) grow_index();
    return filled_++;
  }
  // The clock: pass over pages that were used since the hand last came by, for one turn at most.
  for (uint32_t passed = 0;; ++passed) {
    hand_ = (hand_ + 1) % filled_;
    if (!std::atomic_ref(used_[hand_]).exchange(false) || passed == filled_) break;
  }
  evict(hand_);
  return hand_;
}

// Later entries move back into the gap, unless that would put one before its own first place.
void PageCache::evict(uint32_t slot) {
  const uint64_t mask = index_mask_;
  uint64_t gap = keys_[slot].low & mask;
  while (index_[gap].slot != slot) gap = (gap + 1) & mask;
  ++version_;
  for (uint64_t place = (gap + 1) & mask; index_[place].key_low != 0; place = (place + 1) & mask) {
    if (((place - index_[place].key_low) & mask) < ((place - gap) & mask)) continue;
    set_entry(gap, index_[place]);
    gap = place;
  }
  set_entry(gap, {});
  ++version_;
}

void PageCache::enter(uint32_t slot) {
  const Key& key = keys_[slot];
  uint64_t place = key.low & index_mask_;
  while (index_[place].key_low != 0) place = (place + 1) & index_mask_;
  set_entry(place, {key.low, key.high, slot});
}

// The low key goes last, since it is what makes an empty entry count.
void PageCache::set_entry(uint64_t place, const Entry& entry) {
  store(index_[place].slot, entry.slot);
  store(index_[place].key_high, entry.key_high);
  store(index_[place].key_low, entry.key_low);
}

// An index no bigger than it need be stays in the processor's caches.
void PageCache::grow_index() {
  ++version_;
  for (uint64_t place = 0; place <= index_mask_; ++place) set_entry(place, {});
  index_mask_ = index_mask_ * 2 + 1;
  for (uint32_t slot = 0; slot < filled_; ++slot) enter(slot);
  ++version_;
}

}  // namespace ferry
