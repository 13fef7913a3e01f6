#include "render/cache/light_cache.h"

#include <algorithm>

#include "render/cache/settling.h"

namespace ferry {
namespace {

// The cache pays if it ends this share of the paths that begin on a surface. Any fewer save too
// little to be worth their bias.
constexpr double kLeastShareEnded = 1.0 / 3;
// A path that ends deep within fur or a volume saves as much as this many that end at a surface.
constexpr uint32_t kWorthOfADeepCut = 8;

// These three read a row that `settle_cells` has made.
Sum paths_of(std::span<const Sum> sums) { return sums[CellLayout::kCount] % kBarredMark; }

bool ends_paths(std::span<const Sum> sums) {
  const Sum* weight = &sums[CellLayout::kWeight];
  return sums[CellLayout::kCount] < kBarredMark &&
         (weight[0] != 0 || weight[1] != 0 || weight[2] != 0);
}

Rgb mean_light(std::span<const Sum> sums, size_t first = CellLayout::kLight) {
  const auto of = [&](int i) {
    const auto weight = static_cast<double>(sums[CellLayout::kWeight + i]);
    if (weight == 0) return 0.0f;
    return to_float(min(static_cast<double>(sums[first + i]) / weight, 0x1p100));
  };
  return {of(0), of(1), of(2)};
}

uint32_t patches_along(uint32_t pixels) { return divide_up(pixels, CellLayout::kPatchSide); }

}  // namespace

LightCache::LightCache(const Shot& training, std::shared_ptr<const Bytes> bytes)
    : bytes_(std::move(bytes)),
      header_(ByteReader(*bytes_).get<Header>()),
      patches_{static_cast<float>(training.width) / CellLayout::kPatchSide,
               static_cast<float>(training.height) / CellLayout::kPatchSide},
      columns_(patches_along(training.width)),
      rows_(patches_along(training.height)) {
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
  read_patches();
}

void LightCache::read_patches() {
  light_about_.assign(size_t{columns_} * rows_, kInfinity);
  for (uint32_t row = 0; row < rows_; ++row) {
    for (uint32_t column = 0; column < columns_; ++column) {
      const std::optional<Entry> patch = find(CacheCell::of_patch(column, row));
      if (!patch || !patch->has_light()) continue;
      const float light = patch->surroundings();
      for (uint32_t y = max(row, 1U) - 1; y < min(row + 2, rows_); ++y) {
        for (uint32_t x = max(column, 1U) - 1; x < min(column + 2, columns_); ++x)
          light_about_[y * columns_ + x] = min(light_about_[y * columns_ + x], light);
      }
    }
  }
}

size_t LightCache::most_bytes(const Shot& training) {
  const size_t cells = training.light_cache_paths.value() / CellLayout::kLeastPaths +
                       size_t{patches_along(training.width)} * patches_along(training.height);
  return bytes_for(homes_for(min(cells, kMostCells)), CellLayout(training).slots());
}

LightCacheBuilder::LightCacheBuilder(const Shot& training)
    : header_{.training_paths = training.light_cache_paths.value(),
              .slots = CellLayout(training).slots()} {}

void LightCacheBuilder::add(const CellSums& settled) {
  FERRY_ASSERT(settled.sums_per_cell() == CellLayout::kSlots + 3 * header_.slots);
  for (size_t row = 0; row < settled.size(); ++row) {
    const std::span<const Sum> sums = settled.sums(row);
    const CacheCell cell = settled.cell(row);
    const bool has_light = ends_paths(sums);
    const auto paths = static_cast<uint32_t>(std::min<Sum>(paths_of(sums), header_.training_paths));
    uint64_t without_light = LightCache::kBarred;
    if (cell.kind() == CacheCell::Kind::kOdds) {
      probes_ += paths;
      if (sums[CellLayout::kLight] == 0) continue;
      without_light = LightCache::kHasOdds | static_cast<uint64_t>(sums[CellLayout::kLight]);
    }
    if (has_light && cell.kind() != CacheCell::Kind::kPatch)
      ended_paths_ +=
          uint64_t{paths} * (cell.kind() == CacheCell::Kind::kDeep ? kWorthOfADeepCut : 1);
    rows_.push_back({scramble(cell.key()), paths, static_cast<uint32_t>(colors_.size())});
    colors_.push_back(has_light ? encoded_light(sums) : without_light);
    for (size_t first = CellLayout::kSlots; first < sums.size(); first += 3)
      colors_.push_back(LightCache::Color::encode(mean_light(sums, first)));
    if (rows_.size() > LightCache::kMostCells * 5 / 4) keep_best_trained();
  }
}

uint64_t LightCacheBuilder::encoded_light(std::span<const Sum> sums) {
  const Sum* weight = &sums[CellLayout::kWeight];
  const double mean = static_cast<double>(sums[CellLayout::kSurroundings]) /
                      static_cast<double>(weight[0] + weight[1] + weight[2]);
  const uint64_t surroundings = bits_of(to_float(min(mean, 0x1p100))) >> 16;
  return LightCache::Color::encode(mean_light(sums)) | surroundings << LightCache::kSurroundings;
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
