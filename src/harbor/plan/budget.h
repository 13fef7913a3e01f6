#pragma once

#include "base/math/elementary.h"
#include "harbor/harbor.h"

namespace ferry::harbor {

inline constexpr uint64_t kBytesPerTriangle = 44;

// How the bytes and triangles that were asked for are dealt out. Every part gets the same.
struct Budget {
  // Throws BadInput if the options make no harbor.
  static Budget of(const HarborOptions& options);

  int side;  // Of the city, in cells. A cell is a part, and so is a section of the market hall.
  uint64_t part_triangles;
  uint64_t part_bytes;
  uint64_t shared_bytes;  // About what the first part stores for all.
  uint64_t region_size;
  uint32_t texture_variants;
  uint32_t sky_width;
  int prop_detail;
};

// Along straight lines between the rows, which rise in `bytes`, on logarithmic axes.
template <typename Row, size_t kCount>
uint64_t count_at_size(uint64_t bytes, const std::array<Row, kCount>& rows, uint64_t Row::*count) {
  size_t upper = 1;
  while (upper + 1 < kCount && rows[upper].bytes < bytes) ++upper;
  const auto log_ratio = [](double a, double b) { return elementary::log2(a / b); };
  const Row& a = rows[upper - 1];
  const Row& b = rows[upper];
  const double t = log_ratio(bytes, a.bytes) / log_ratio(b.bytes, a.bytes);
  return static_cast<uint64_t>(a.*count * elementary::exp2(t * log_ratio(b.*count, a.*count)) +
                               0.5);
}

}  // namespace ferry::harbor
