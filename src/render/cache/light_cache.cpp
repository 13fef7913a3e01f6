#include "render/cache/light_cache.h"

#include <algorithm>

namespace ferry {
namespace {

// If fewer of the training's paths would end in the cache, it saves less than its lookups cost.
constexpr double kLeastShareEnded = 0.02;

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
    bool is_sound = is_finite(entry.light());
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
    const Sum* weight = &sums[CellLayout::kWeight];
    const bool is_barred = weight[0] == 0 && weight[1] == 0 && weight[2] == 0;
    const auto paths =
        static_cast<uint32_t>(std::min<Sum>(sums[CellLayout::kCount], header_.training_paths));
    if (!is_barred) ended_paths_ += paths;
    rows_.push_back({scramble(settled.cell(row).key()), paths, static_cast<uint32_t>(colors_.size())});
    for (size_t first = CellLayout::kLight; first < sums.size(); first += 3) {
      const auto ratio = [&](int i) {
        const auto light = static_cast<double>(sums[first + i]);
        return weight[i] > 0 ? to_float(min(light / static_cast<double>(weight[i]), 0x1p100)) : 0;
      };
      colors_.push_back(is_barred ? LightCache::kBarred
                                  : LightCache::Color::encode({ratio(0), ratio(1), ratio(2)}));
    }
    if (rows_.size() > LightCache::kMostCells * 5 / 4) keep_best_trained();
  }
}

void LightCacheBuilder::keep_best_trained() {
  if (rows_.size() <= LightCache::kMostCells) return;
  std::ranges::nth_element(rows_, rows_.begin() + LightCache::kMostCells, std::greater(),
                           [](const Row& row) { return std::pair(row.paths, row.hash); });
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
  if (static_cast<double>(ended_paths_) < kLeastShareEnded * header_.training_paths) rows_.clear();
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
