#include "harbor/plan/budget.h"

#include "bake/part_baker.h"
#include "base/error.h"
#include "harbor/market/hall.h"

namespace ferry::harbor {
namespace {

struct Size {
  uint64_t bytes;
  uint64_t triangles;
};

constexpr auto kSizes = std::to_array<Size>({{10 * kMegabyte, 130'000},
                                             {100 * kMegabyte, 1'400'000},
                                             {2 * kGigabyte, 20'000'000},
                                             {20 * kGigabyte, 100'000'000},
                                             {100 * kGigabyte, 500'000'000},
                                             {1536 * kGigabyte, 2'000'000'000}});
constexpr uint64_t kMaxSize = 4096 * kGigabyte;

// These two keep a part within its memory.
constexpr uint64_t kMaxPartTriangles = 100'000;
constexpr uint64_t kMaxPartBytes = 48 * kMegabyte;
// With fewer, even the least detail would not fit.
constexpr uint64_t kMinPartTriangles = 3000;
// Geometry takes up to 48 before it is packed, and the rest leaves room for textures.
constexpr uint64_t kMinBytesPerTriangle = 60;
// The sky at dusk is left out. Counting it would shrink the textures, and so change the pictures
// that benchmarks compare.
constexpr uint64_t kBudgetedSkies = 4;

uint64_t parts_of(int side) {
  return square<uint64_t>(side) + Hall(CityPlan(side, 0)).section_count();
}

int side_for(uint64_t bytes, uint64_t triangles) {
  // A small harbor is given a few more parts than it needs, to spread over a small farm.
  const uint64_t parts = max(max(triangles / kMaxPartTriangles, bytes / kMaxPartBytes),
                             min<uint64_t>(64, triangles / 20'000));
  int side = CityPlan::kMinSide;
  while (parts_of(side) < parts) side += 2;
  return side;
}

}  // namespace

Budget Budget::of(const HarborOptions& options) {
  const uint64_t size = options.size;
  if (size < kSizes[0].bytes || size > kMaxSize) {
    throw BadInput("a harbor's size is from {} to {}, not {}", format_size(kSizes[0].bytes),
                   format_size(kMaxSize), format_size(size));
  }
  const uint64_t triangles =
      options.triangles != 0 ? options.triangles : count_at_size(size, kSizes, &Size::triangles);
  const uint64_t least = parts_of(side_for(size, 0)) * kMinPartTriangles;
  const uint64_t most = size / kMinBytesPerTriangle;
  if (triangles < least || triangles > most) {
    throw BadInput("a harbor of {} has from {} to {} triangles, not {}", format_size(size),
                   format_count(least), format_count(most), format_count(triangles));
  }

  Budget budget;
  budget.side = side_for(size, triangles);
  const uint64_t parts = parts_of(budget.side);
  budget.sky_width = size < 40 * kMegabyte ? 256 : size < kGigabyte ? 512 : 1024;
  budget.prop_detail = triangles < 500'000 ? 0 : triangles < 5'000'000 ? 2 : 4;
  budget.shared_bytes = kBudgetedSkies * square<uint64_t>(budget.sky_width) * 2 +
                        (100 + 100 * budget.prop_detail) * kKilobyte;
  budget.part_triangles = triangles / parts;
  budget.part_bytes = (size - budget.shared_bytes) / parts;
  budget.region_size = options.region_size != 0
                           ? options.region_size
                           : default_region_size(triangles * kBytesPerTriangle);
  const uint64_t texture_bytes = budget.part_bytes - budget.part_triangles * kBytesPerTriangle;
  budget.texture_variants =
      static_cast<uint32_t>(clamp<uint64_t>(texture_bytes / (3 * kMegabyte), 1, 6));
  return budget;
}

}  // namespace ferry::harbor
