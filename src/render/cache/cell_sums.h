#pragma once

#include "render/cache/cell.h"
#include "render/film/film.h"

namespace ferry {

// Says what the sums of a cell are, and reads them from the training's film. A cell has the count
// of its paths, their weight, their light, their *surroundings*, and then that light again in
// *slots*, if the frame's layers need it divided: one for each group, and perhaps one for what
// glows in the default group.
//
// A path's surroundings are its weight, times the mean light that the paths of the pixels beside it
// found. They tell how bright a place it comes from, and nothing of its own luck.
class CellLayout {
 public:
  static constexpr uint32_t kCount = 0;
  static constexpr uint32_t kWeight = 1;
  static constexpr uint32_t kLight = 4;
  static constexpr uint32_t kSurroundings = 7;
  static constexpr uint32_t kSlots = 8;
  static constexpr uint32_t kMostSlots = LightGroups::kMost + 1;
  static constexpr uint32_t kLeastPaths = 8;      // No cell of a table has had fewer.
  static constexpr uint32_t kPathsForAProbe = 4;  // See Cuts::probes.
  static constexpr uint32_t kPatchSide = 16;      // In the training's pixels.

  explicit CellLayout(const Shot& training);

  uint32_t groups() const { return film_.summed_groups(); }
  // It is zero if the light is not divided.
  uint32_t slots() const { return slots_; }
  uint32_t sums_per_cell() const { return kSlots + 3 * slots_; }

  // Calls `visit` for each path of a finished tile that was cut, and for each patch with the total
  // of its paths in the tile. A path's sums keep only their leading bits, so that they are short on
  // the wire. The tile must begin at the corner of a patch.
  using Visit = std::function<void(CacheCell, std::span<const Sum>)>;
  void for_each_record(const TileSums& tile, const Visit& visit) const;

 private:
  FilmLayout film_;
  uint32_t slots_;
};

// The sums of some cells, which are the same in whatever order and grouping they were added. A cell
// is *complete* once it has the records of all the training's tiles.
class CellSums {
 public:
  explicit CellSums(uint32_t sums_per_cell) : stride_(sums_per_cell) {}

  // Throws BadInput if a sum is negative, or more than any training could give.
  void add(CacheCell cell, std::span<const Sum> sums);
  void add(const CellSums& other);

  // Gives each cell one row, in the order of the keys. Until then a cell may have several, but the
  // rows are never more than twice the cells, or a few thousand.
  void compact();
  // Compacts, and drops the highest places until no more than `cells` are left, or only one place.
  // Returns the lowest place that it dropped.
  std::optional<uint32_t> keep_lowest(size_t cells);

  uint32_t sums_per_cell() const { return stride_; }
  size_t size() const { return keys_.size(); }
  CacheCell cell(size_t row) const { return CacheCell(keys_[row]); }
  std::span<const Sum> sums(size_t row) const { return {&sums_[row * stride_], stride_}; }
  size_t bytes_per_row() const { return sizeof(uint64_t) + stride_ * sizeof(Sum); }
  size_t bytes() const { return allocated_bytes(keys_, sums_); }

 private:
  static constexpr size_t kLeastToCompact = 2048;

  uint32_t stride_;
  std::vector<uint64_t> keys_;
  std::vector<Sum> sums_;
  size_t compacted_ = 0;  // So many of the first rows are in order.
};

}  // namespace ferry
