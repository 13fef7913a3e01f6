#pragma once

#include <memory>

#include "bake/bake_budget.h"
#include "bake/partition.h"

namespace ferry {

// The items that reach one cell, on disk.
struct SpilledCell {
  explicit SpilledCell(Scratch& scratch) : triangles(scratch), instances(scratch) {}

  uint64_t size() const { return triangles.size() + instances.size(); }
  // How many `take_items` may hold at once.
  uint64_t room() const;
  Items take_items();

  Cell cell;
  AssetKey prototype = 0;                 // As in RegionSummary.
  std::optional<uint64_t> most_distinct;  // Known once it has proved too small to divide.
  Pile<LooseTriangle> triangles;
  Pile<Instance> instances;
};

using SpilledCells = std::vector<std::unique_ptr<SpilledCell>>;

// Gives the regions that bake_cell would give for each of these sealed cells in turn, on all
// threads and within the budget. Cells are divided on disk until they fit.
std::vector<RegionSummary> bake_spilled(SpilledCells cells, const BakeContext& context,
                                        Scratch& scratch, BakeBudget& budget);

}  // namespace ferry
