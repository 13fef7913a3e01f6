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
LinkSizes::End end_with(int buffer_bytes) {
  if (buffer_bytes >= LinkSizes::kUnscaledWindow) return {buffer_bytes};
  return {buffer_bytes, buffer_bytes / 2};
}

}  // namespace

// Left to itself, the kernel would let each buffer grow to megabytes, all of which count against a
// worker's memory.
LinkSizes LinkSizes::of_worker(uint64_t socket_bytes) {
  const uint64_t each_way = socket_bytes / 2;
  const auto full =
      static_cast<int>(std::clamp(each_way / kFullLinks / 2, 16 * kKilobyte, 128 * kKilobyte));
  const size_t all = std::max(each_way, kFullLinks * 2 * full);
  LinkSizes sizes{socket_bytes, end_with(full), all};
  // A node that can afford it gives every link its share at once.
  if (const uint64_t share = each_way / kManyLinks / 2; share >= kUnscaledWindow) {
    sizes.grown_bytes = static_cast<int>(std::min<uint64_t>(share, full));
    sizes.incoming = end_with(sizes.grown_bytes);
    return sizes;
  }
  sizes.grown_bytes = std::min(full, kUnscaledWindow);
  sizes.incoming = {kSmallestBuffer, end_with(sizes.grown_bytes).packet_bytes};
  sizes.all_growth = all;
  return sizes;
}

// Any worker's link may be the one that a client waits for. These buffers stay nearly empty, since
// a worker sends only its heartbeats unasked.
LinkSizes LinkSizes::of_coordinator() {
  LinkSizes sizes = of_worker(64 * kMegabyte);
  sizes.incoming = end_with(sizes.grown_bytes);
  sizes.all_growth = 0;
  return sizes;
}

}  // namespace ferry
