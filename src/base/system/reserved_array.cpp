#include "base/system/reserved_array.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"
#include "base/math/math.h"
#include "base/units.h"

namespace ferry {
namespace {

// From this size on, a huge page that is barely used wastes only a small share of the array.
constexpr size_t kLeastForHugePages = 128 * kMegabyte;

}  // namespace

Reservation::Reservation(size_t bytes)
    : bytes_(bytes),
      start_(mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
  if (start_ == MAP_FAILED) throw Failure("cannot reserve {} of memory", format_size(bytes));
  if (bytes >= kLeastForHugePages) madvise(start_, bytes, MADV_HUGEPAGE);
}

Reservation::~Reservation() { munmap(start_, bytes_); }

void Reservation::release_from(size_t offset) {
  const auto page = static_cast<size_t>(getpagesize());
  offset = divide_up(offset, page) * page;
  if (offset < bytes_) madvise(static_cast<char*>(start_) + offset, bytes_ - offset, MADV_DONTNEED);
}

}  // namespace ferry
