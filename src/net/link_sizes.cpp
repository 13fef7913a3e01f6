#include "net/link_sizes.h"

#include <algorithm>

#include "base/units.h"

namespace ferry {
namespace {

constexpr uint64_t kFullLinks = 128;  // Each way, at least so many can be full at once.
constexpr uint64_t kManyLinks = 1024;
constexpr int kSmallestBuffer = 4 << 10;

// A peer may delay its acknowledgement until it has two packets. With jumbo frames or on loopback,
// a small buffer would not hold that many, and would empty 25 times a second.
std::optional<int> largest_packet(int buffer_bytes) {
  if (buffer_bytes >= LinkSizes::kUnscaledWindow) return std::nullopt;
  return buffer_bytes / 2;
}

}  // namespace

// Left to itself, the kernel would let each buffer grow to megabytes, all of which count against a
// worker's memory.
LinkSizes LinkSizes::of_worker(uint64_t socket_bytes) {
  const uint64_t each_way = socket_bytes / 2;
  const auto full =
      static_cast<int>(std::clamp(each_way / kFullLinks / 2, 16 * kKilobyte, 128 * kKilobyte));
  const size_t all = std::max(each_way, kFullLinks * 2 * full);
  const int first = each_way >= kManyLinks * 2 * full ? full : kSmallestBuffer;
  return {socket_bytes, {full, largest_packet(full)}, all, {first, largest_packet(first)}, full,
          all};
}

LinkSizes LinkSizes::of_coordinator() { return of_worker(64 * kMegabyte); }

}  // namespace ferry
