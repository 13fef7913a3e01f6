#include "base/system/settled_bytes.h"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstring>
#include <mutex>

#include "base/math/math.h"
#include "base/system/reserved_array.h"

namespace ferry {
namespace {

constexpr size_t kPageBytes = 4096;
// Packed bytes take whole pages, which would waste too much on anything smaller than this.
constexpr size_t kLeastPacked = 16 * kPageBytes;
constexpr size_t kStretchBytes = 32 * kHugePageBytes;
// A fresh huge page can take milliseconds, so threads fill several stretches at once.
constexpr size_t kMostOpenStretches = 32;

std::atomic<size_t> open_stretches = 0;

size_t rounded_up(size_t bytes, size_t unit) { return divide_up(bytes, unit) * unit; }

// The first call splits any huge page that is partly in the range. Without it, that page would stay
// in memory until the system ran short.
void give_back(uint8_t* start, size_t bytes) {
  madvise(start, bytes, MADV_COLD);
  madvise(start, bytes, MADV_DONTNEED);
}

}  // namespace

// A range of addresses, which are handed out in order and never reused.
class SettledBytes::Stretch {
 public:
  explicit Stretch(size_t bytes) : memory_(bytes + 2 * kHugePageBytes) {
    auto* const start = static_cast<uint8_t*>(memory_.start());
    next_ = backed_ = start + (-reinterpret_cast<uintptr_t>(start) % kHugePageBytes);
    end_ = next_ + bytes;
  }

  bool has_room(size_t bytes) const { return bytes <= static_cast<size_t>(end_ - next_); }

  // Huge pages are allowed only while they are first touched, or the system would fill holes again.
  uint8_t* take(size_t bytes) {
    for (next_ += bytes; backed_ < next_; backed_ += kHugePageBytes) {
      madvise(backed_, kHugePageBytes, MADV_HUGEPAGE);
      *backed_ = 0;
      madvise(backed_, kHugePageBytes, MADV_NOHUGEPAGE);
    }
    return next_ - bytes;
  }

  void close() { give_back(next_, backed_ - next_); }

 private:
  Reservation memory_;
  uint8_t* next_;
  uint8_t* backed_;
  uint8_t* end_;
};

void SettledBytes::allow_huge_pages(uint64_t memory) {
  Reservation::allow_huge_pages(memory);
  open_stretches = min<uint64_t>(memory / 64 / kHugePageBytes, kMostOpenStretches);
}

SettledBytes SettledBytes::in_huge_pages(Bytes bytes) {
  const size_t count = open_stretches;
  if (count == 0 || bytes.size() < kLeastPacked) return bytes;
  static std::array<std::mutex, kMostOpenStretches> mutexes;
  static std::array<std::weak_ptr<Stretch>, kMostOpenStretches> open;
  size_t choice = 0;
  while (choice < count && !mutexes[choice].try_lock()) ++choice;
  if (choice == count) mutexes[choice = 0].lock();
  const std::lock_guard lock(mutexes[choice], std::adopt_lock);

  const size_t size = rounded_up(bytes.size(), kPageBytes);
  std::shared_ptr<Stretch> stretch = open[choice].lock();
  if (!stretch || !stretch->has_room(size)) {
    if (stretch) stretch->close();
    open[choice] = stretch = std::make_shared<Stretch>(max(size, kStretchBytes));
  }
  uint8_t* const place = stretch->take(size);
  std::memcpy(place, bytes.data(), bytes.size());
  return {std::move(stretch), {place, bytes.size()}};
}

SettledBytes::~SettledBytes() {
  if (stretch_) give_back(const_cast<uint8_t*>(view_.data()), rounded_up(view_.size(), kPageBytes));
}

}  // namespace ferry
