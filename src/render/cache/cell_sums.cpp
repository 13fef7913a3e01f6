#include "render/cache/cell_sums.h"

#include <algorithm>

namespace ferry {
namespace {

// Far beyond the sum of all paths at the film's limit, and far from overflowing.
constexpr Sum kLargestCellSum = Sum{1} << 120;

// Rounds to the nearest number that has 12 significant bits.
Sum leading_bits(Sum sum) {
  if (sum <= 0) return 0;
  const auto high = static_cast<uint64_t>(sum >> 64);
  const auto width = static_cast<int>(high != 0 ? 64 + std::bit_width(high)
                                                : std::bit_width(static_cast<uint64_t>(sum)));
  const int dropped = width - 12;
  return dropped <= 0 ? sum : ((sum >> (dropped - 1)) + 1) >> 1 << dropped;
}

void accumulate(std::span<const Sum> more, Sum* totals) {
  for (const Sum sum : more) {
    if (sum < 0 || sum > kLargestCellSum - *totals)
      throw BadInput("a cell of the light cache has a sum that is out of range");
    *totals++ += sum;
  }
}

// The light and the weight of each path of a tile that was cut, over all three channels.
class CutPaths {
 public:
  CutPaths(const TileSums& tile, const FilmLayout& film)
      : width_(tile.rect().width()), height_(tile.rect().height()), paths_(tile.rect().area()) {
    for (size_t i = 0; i < paths_.size(); ++i) {
      const Sum* pixel = &tile.sums()[i * tile.channel_count()];
      const Sum* cut = pixel + FilmLayout::kFirstOfCut;
      if (cut[0] == 0 || CacheCell(static_cast<uint64_t>(cut[0])).kind() == CacheCell::Kind::kOdds)
        continue;
      for (uint32_t channel = 0; channel < 3; ++channel) {
        paths_[i].light += static_cast<double>(film.beauty(pixel, channel));
        paths_[i].weight += static_cast<double>(cut[1 + channel]);
      }
    }
  }

  // It looks only within the pixel's patch, so that the sizes of tiles change nothing.
  Sum surroundings(uint32_t pixel) const {
    constexpr uint32_t kSide = CellLayout::kPatchSide;
    const auto span = [](uint32_t at, uint32_t end) {
      const uint32_t first = at / kSide * kSide;
      return std::pair(max(at, first + 1) - 1, std::min({at + 2, first + kSide, end}));
    };
    const auto [left, right] = span(pixel % width_, width_);
    const auto [top, bottom] = span(pixel / width_, height_);
    Path others;
    for (uint32_t y = top; y < bottom; ++y) {
      for (uint32_t other = y * width_ + left; other < y * width_ + right; ++other) {
        if (other == pixel) continue;
        others.light += paths_[other].light;
        others.weight += paths_[other].weight;
      }
    }
    const Path& own = paths_[pixel];
    const double light = others.weight > 0 ? others.light / others.weight * own.weight : 0;
    return static_cast<Sum>(clamp(light, 0.0, 0x1p92));
  }

 private:
  struct Path {
    double light = 0;
    double weight = 0;
  };

  uint32_t width_;
  uint32_t height_;
  std::vector<Path> paths_;
};

}  // namespace

CellLayout::CellLayout(const Shot& training)
    : film_(training), slots_(film_.summed_groups() + film_.sums_of_paths() / 3) {
  FERRY_ASSERT(training.is_training && slots_ <= kMostSlots);
  if (slots_ == 1) slots_ = 0;
}

void CellLayout::for_each_record(const TileSums& tile, const Visit& visit) const {
  FERRY_ASSERT(tile.channel_count() == film_.channel_count());
  std::array<Sum, kSlots + 3 * kMostSlots> sums{1};
  const PixelRect rect = tile.rect();
  FERRY_ASSERT(rect.x0 % kPatchSide == 0 && rect.y0 % kPatchSide == 0);
  const CutPaths paths(tile, film_);
  CellSums patches(sums_per_cell());
  for (uint32_t i = 0; i < rect.area(); ++i) {
    const Sum* pixel = &tile.sums()[size_t{i} * tile.channel_count()];
    const Sum* cut = pixel + FilmLayout::kFirstOfCut;
    if (cut[0] == 0) continue;
    for (uint32_t channel = 0; channel < 3; ++channel) {
      sums[kWeight + channel] = leading_bits(cut[1 + channel]);
      sums[kLight + channel] = leading_bits(film_.beauty(pixel, channel));
      const Sum glow = slots_ > groups() ? pixel[film_.first_of_paths() + channel] : 0;
      for (uint32_t slot = 0; slot < slots_; ++slot) {
        const Sum light = slot == groups()
                              ? glow
                              : pixel[film_.first_of(static_cast<LightGroup>(slot)) + channel];
        sums[kSlots + 3 * slot + channel] = leading_bits(slot == 0 ? light - glow : light);
      }
    }
    sums[kSurroundings] = leading_bits(paths.surroundings(i));
    const CacheCell cell(static_cast<uint64_t>(cut[0]));
    const std::span record(sums.data(), sums_per_cell());
    visit(cell, record);
    if (cell.kind() == CacheCell::Kind::kOdds) continue;
    patches.add(CacheCell::of_patch((rect.x0 + i % rect.width()) / kPatchSide,
                                    (rect.y0 + i / rect.width()) / kPatchSide),
                record);
  }
  patches.compact();
  for (size_t row = 0; row < patches.size(); ++row) visit(patches.cell(row), patches.sums(row));
}

void CellSums::add(CacheCell cell, std::span<const Sum> sums) {
  FERRY_ASSERT(sums.size() == stride_);
  const auto in_order = std::span(keys_).first(compacted_);
  const size_t row = std::ranges::lower_bound(in_order, cell.key()) - in_order.begin();
  if (row < compacted_ && keys_[row] == cell.key()) return accumulate(sums, &sums_[row * stride_]);
  if (row == keys_.size()) ++compacted_;
  keys_.push_back(cell.key());
  sums_.resize(sums_.size() + stride_);
  accumulate(sums, &sums_[sums_.size() - stride_]);
  if (keys_.size() >= max(kLeastToCompact, compacted_ * 3 / 2)) compact();
}

void CellSums::add(const CellSums& other) {
  for (size_t row = 0; row < other.size(); ++row) add(other.cell(row), other.sums(row));
}

void CellSums::compact() {
  if (compacted_ == size()) return;
  std::vector<std::pair<uint64_t, size_t>> order(size());
  for (size_t row = 0; row < size(); ++row) order[row] = {keys_[row], row};
  const auto first_new = order.begin() + static_cast<ptrdiff_t>(compacted_);
  std::sort(first_new, order.end());
  std::inplace_merge(order.begin(), first_new, order.end());
  std::vector<Sum> merged;
  merged.reserve(sums_.size());
  keys_.clear();
  for (const auto& [key, row] : order) {
    if (keys_.empty() || keys_.back() != key) {
      keys_.push_back(key);
      merged.resize(merged.size() + stride_);
    }
    accumulate(sums(row), &merged[merged.size() - stride_]);
  }
  sums_ = std::move(merged);
  compacted_ = size();
}

std::optional<uint32_t> CellSums::keep_lowest(size_t cells) {
  compact();
  if (size() <= cells) return std::nullopt;
  const auto place_of = [](uint64_t key) { return CacheCell(key).place(); };
  auto end = std::ranges::lower_bound(keys_, cell(cells).place(), {}, place_of);
  if (end == keys_.begin()) end = std::ranges::upper_bound(keys_, cell(0).place(), {}, place_of);
  if (end == keys_.end()) return std::nullopt;
  const uint32_t dropped = place_of(*end);
  keys_.erase(end, keys_.end());
  sums_.resize(size() * stride_);
  compacted_ = size();
  return dropped;
}

}  // namespace ferry
