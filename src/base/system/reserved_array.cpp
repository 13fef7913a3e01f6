#include "base/system/reserved_array.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

#include "base/error.h"
#include "base/math/math.h"
#include "base/units.h"

namespace ferry {
namespace {

// From this size on, a huge page that is barely used wastes only a small share of the array.
constexpr size_t kLarge = 128 * kMegabyte;
std::atomic<size_t> least_for_huge_pages = kLarge;

char* map_zeros(size_t bytes) {
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) throw Failure("cannot reserve {} of memory", format_size(bytes));
  return static_cast<char*>(start);
}

// `bytes` is a whole number of them.
char* map_huge_pages(size_t bytes) {
  char* const wider = map_zeros(bytes + kHugePageBytes);
  const size_t before = -reinterpret_cast<uintptr_t>(wider) % kHugePageBytes;
  if (before > 0) munmap(wider, before);
  munmap(wider + before + bytes, kHugePageBytes - before);
  madvise(wider + before, bytes, MADV_HUGEPAGE);
  return wider + before;
}

}  // namespace

// A process has about ten small ones, which then waste about a hundredth of a gigabyte.
void Reservation::allow_huge_pages(uint64_t memory) {
  least_for_huge_pages = memory >= kGigabyte ? kHugePageBytes / 4 : kLarge;
}

Reservation::Reservation(size_t bytes) : bytes_(bytes) {
  if (bytes < least_for_huge_pages) {
    start_ = map_zeros(bytes_);
  } else {
    bytes_ = divide_up(bytes, kHugePageBytes) * kHugePageBytes;
    start_ = map_huge_pages(bytes_);
  }
}

Reservation::~Reservation() { munmap(start_, bytes_); }

void Reservation::release_from(size_t offset) {
  const auto page = static_cast<size_t>(getpagesize());
  offset = divide_up(offset, page) * page;
  if (offset < bytes_) madvise(static_cast<char*>(start_) + offset, bytes_ - offset, MADV_DONTNEED);
}

}  // namespace ferry
