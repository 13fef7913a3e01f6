#include "render/cache/light_cache.h"

#include <algorithm>

namespace ferry {
namespace {

// The cache pays if it ends this share of the paths that begin on a surface. Any fewer save too
// little to be worth their bias.
constexpr double kLeastShareEnded = 1.0 / 3;
// A path that ends deep within fur or a volume saves as much as this many that end at a surface.
constexpr uint32_t kWorthOfADeepCut = 8;

Rgb ratio(const Sum* light, const Sum* weight) {
  const auto of = [&](int i) {
    if (weight[i] == 0) return 0.0f;
    return to_float(min(static_cast<double>(light[i]) / static_cast<double>(weight[i]), 0x1p100));
  };
  return {of(0), of(1), of(2)};
}

}  // namespace

LightCache::LightCache(const Shot& training, std::shared_ptr<const Bytes> bytes)
    : bytes_(std::move(bytes)), header_(ByteReader(*bytes_).get<Header>()) {
  const CellLayout layout(training);
  groups_ = layout.groups();
  if (header_.format != Header{}.format || header_.slots != layout.slots() ||
      header_.training_paths != training.light_cache_paths)
    throw BadInput("the light cache is not that of this shot");
  if (header_.homes > homes_for(kMostCells) ||
      bytes_->size() < bytes_for(header_.homes, header_.slots))
    throw BadInput("the light cache has the wrong size");
  for (size_t place = 0; place < header_.homes + kMostProbes; ++place) {
    const Entry entry(start_of(place));
    bool is_sound = !entry.has_light() || is_finite(entry.light());
    for (uint32_t slot = 0; slot < header_.slots; ++slot) is_sound &= is_finite(entry.slot(slot));
    if (!is_sound) throw BadInput("the light cache has a light that is not finite");
  }
}

size_t LightCache::most_bytes(const Shot& training) {
  const size_t cells =
      min<size_t>(kMostCells, training.light_cache_paths.value() / CellLayout::kLeastPaths);
  return bytes_for(homes_for(cells), CellLayout(training).slots());
}

LightCacheBuilder::LightCacheBuilder(const Shot& training)
    : header_{.training_paths = training.light_cache_paths.value(),
              .slots = CellLayout(training).slots()} {}

void LightCacheBuilder::add(const CellSums& settled) {
  FERRY_ASSERT(settled.sums_per_cell() == CellLayout::kSlots + 3 * header_.slots);
  for (size_t row = 0; row < settled.size(); ++row) {
    const std::span<const Sum> sums = settled.sums(row);
    const CacheCell cell = settled.cell(row);
    const Sum* weight = &sums[CellLayout::kWeight];
    const bool has_light = weight[0] != 0 || weight[1] != 0 || weight[2] != 0;
    const auto paths =
        static_cast<uint32_t>(std::min<Sum>(sums[CellLayout::kCount], header_.training_paths));
    uint64_t without_light = LightCache::kBarred;
    if (cell.kind() == CacheCell::Kind::kOdds) {
      probes_ += paths;
      if (sums[CellLayout::kLight] == 0) continue;
      without_light = LightCache::kHasOdds | static_cast<uint64_t>(sums[CellLayout::kLight]);
    }
    if (has_light)
      ended_paths_ +=
          uint64_t{paths} * (cell.kind() == CacheCell::Kind::kDeep ? kWorthOfADeepCut : 1);
    rows_.push_back({scramble(cell.key()), paths, static_cast<uint32_t>(colors_.size())});
    colors_.push_back(has_light
                          ? LightCache::Color::encode(ratio(&sums[CellLayout::kLight], weight))
                          : without_light);
    for (size_t first = CellLayout::kSlots; first < sums.size(); first += 3)
      colors_.push_back(LightCache::Color::encode(ratio(&sums[first], weight)));
    if (rows_.size() > LightCache::kMostCells * 5 / 4) keep_best_trained();
  }
}

void LightCacheBuilder::keep_best_trained() {
  if (rows_.size() <= LightCache::kMostCells) return;
  // Ties are not broken by the hash itself, which would crowd one end of the table.
  std::ranges::nth_element(rows_, rows_.begin() + LightCache::kMostCells, std::greater(),
                           [](const Row& row) { return std::pair(row.paths, scramble(row.hash)); });
  rows_.resize(LightCache::kMostCells);
  std::ranges::sort(rows_, {}, &Row::first_color);
  uint32_t kept = 0;
  for (Row& row : rows_) {
    const uint32_t from = std::exchange(row.first_color, kept);
    for (uint32_t i = 0; i <= header_.slots; ++i) colors_[kept++] = colors_[from + i];
  }
  colors_.resize(kept);
}

Bytes LightCacheBuilder::finish() {
  keep_best_trained();
  const auto from_surfaces = static_cast<double>(probes_ * (CellLayout::kPathsForAProbe - 1));
  if (static_cast<double>(ended_paths_) < kLeastShareEnded * from_surfaces) rows_.clear();
  std::ranges::sort(rows_, {}, &Row::hash);
  header_.homes = static_cast<uint32_t>(LightCache::homes_for(rows_.size()));

  Bytes bytes;
  bytes.reserve(LightCache::bytes_for(header_.homes, header_.slots));
  put(bytes, header_);
  size_t place = 0;
  const auto leave_unused_until = [&](size_t end) {
    for (; place < end; ++place) {
      put(bytes, LightCache::kUnused);
      for (uint32_t i = 0; i <= header_.slots; ++i) put(bytes, LightCache::kBarred);
    }
  };
  for (const Row& row : rows_) {
    const size_t home = LightCache::home_of(row.hash, header_.homes);
    if (place >= home + LightCache::kMostProbes) continue;
    leave_unused_until(home);
    put(bytes, row.hash);
    for (uint32_t i = 0; i <= header_.slots; ++i) put(bytes, colors_[row.first_color + i]);
    ++place;
  }
  leave_unused_until(header_.homes + LightCache::kMostProbes);
  return bytes;
}

}  // namespace ferry
