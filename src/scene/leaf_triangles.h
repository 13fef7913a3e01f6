#pragma once

#include "scene/region.h"

namespace ferry {

// The triangles of one leaf of a region's tree, one in each SIMD lane. Spare lanes repeat the last.
struct LeafTriangles {
  // For each size of leaf, the byte at which each lane's triangle starts.
  static constexpr auto kOffsets = [] {
    std::array<std::array<uint8_t, kMaxLeafItems>, kMaxLeafItems + 1> lanes{};
    for (uint32_t size = 1; size <= kMaxLeafItems; ++size) {
      for (uint32_t lane = 0; lane < kMaxLeafItems; ++lane) {
        lanes[size][lane] = static_cast<uint8_t>(min(lane, size - 1) * sizeof(RegionTriangle));
      }
    }
    return lanes;
  }();

  const RegionTriangle& in_lane(uint32_t lane) const {
    return *reinterpret_cast<const RegionTriangle*>(reinterpret_cast<const char*>(first) +
                                                    kOffsets[count][lane]);
  }

  // The same corner of every triangle.
  [[gnu::always_inline]] Point8 corners(int corner) const {
    const auto pair = [&](uint32_t lane) {
      const auto at = [&](uint32_t i) { return &vertices[in_lane(i).vertices[corner]].position.x; };
      return _mm256_loadu2_m128(at(lane + 4), at(lane));
    };
    const Float8 a = pair(0), b = pair(1), c = pair(2), d = pair(3);
    const Float8 xy_first = _mm256_unpacklo_ps(a, b);
    const Float8 xy_second = _mm256_unpacklo_ps(c, d);
    return {{_mm256_shuffle_ps(xy_first, xy_second, 0x44),
             _mm256_shuffle_ps(xy_first, xy_second, 0xee),
             _mm256_shuffle_ps(_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d), 0x44)}};
  }

  const RegionTriangle* first;
  uint32_t count;
  const RegionVertex* vertices;
};

}  // namespace ferry
