#pragma once

#include "render/cache/cell_sums.h"

namespace ferry {

inline constexpr uint32_t kLastPlace = ~0U;

// The sums of some cells of a light cache, in the order of their keys, as they are kept and sent.
// Each cell is the rise of its key, the size of its sums, and the sums. That takes a quarter of the
// memory of CellSums, and most cells pass through a merge without being decoded.
struct CellRun {
  // About what one path adds to a run, if it shares its cell with no other.
  static uint64_t bytes_a_path(uint32_t sums_per_cell) { return 8 + uint64_t{4} * sums_per_cell; }

  Bytes bytes;
  uint32_t last_place = kLastPlace;  // It says nothing of the cells of later places.
};

// The sums must be compact.
CellRun run_of(const CellSums& cells);

// Which cells a merge is to give.
struct CellChoice {
  uint32_t shard = 0;  // Those whose places leave this when divided by `shards`.
  uint32_t shards = 1;
  uint32_t first_place = 0;
};

// The functions below add up runs that have different paths, as far as they all go. They throw
// BadInput if a run is malformed. A result ends with the place that takes it to `most_bytes`.
CellRun merge_runs(std::span<const CellRun> runs, uint32_t sums_per_cell, const CellChoice& choice,
                   uint64_t most_bytes);
// Gives `take` the whole result, in pieces of about `piece_bytes`, until it returns false. Returns
// the last place that was given.
uint32_t merge_in_pieces(std::span<const CellRun> runs, uint32_t sums_per_cell,
                         const CellChoice& choice, uint64_t piece_bytes,
                         const std::function<bool(CellRun)>& take);
// Gives `take` a few whole places at a time, until it returns false. Returns the last place that
// was given.
uint32_t unpack_runs(std::span<const CellRun> runs, uint32_t sums_per_cell,
                     const CellChoice& choice, const std::function<bool(CellSums)>& take);
// The runs must have all the paths of their places. See `settle_cells`.
CellRun settle_runs(std::span<const CellRun> runs, uint32_t sums_per_cell, const CellChoice& choice,
                    uint64_t most_bytes);

}  // namespace ferry
