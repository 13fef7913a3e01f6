#pragma once

#include <memory>

#include "bake/bake_budget.h"
#include "bake/partition.h"

namespace ferry {

// The items that reach one cell, on disk.
struct SpilledCell {
  explicit SpilledCell(Scratch& scratch)
      : piles(std::in_place, [&]<typename>() -> Scratch& { return scratch; }) {}

  template <typename T>
  void append(std::span<const T> items) {
    piles.of<T>().append(items);
  }
  void start_buffering() {
    piles.for_each([](auto& pile) { pile.start_buffering(); });
  }
  void seal() {
    piles.for_each([](auto& pile) { pile.seal(); });
  }
  uint64_t heft() const { return piles.of<LooseBrick>().size() > 0 ? kBrickHeft : 1; }
  uint64_t size() const { return piles.size(); }
  // How many `take_items` may hold at once.
  uint64_t room() const;
  Items take_items();

  Cell cell;
  AssetKey prototype = 0;                 // As in RegionSummary.
  std::optional<uint64_t> most_distinct;  // Known once it has proved too small to divide.
  ItemKinds::Each<Pile> piles;
};

using SpilledCells = std::vector<std::unique_ptr<SpilledCell>>;

// Gives the regions that bake_cell would give for each of these sealed cells in turn, on all
// threads and within the budget. Cells are divided on disk until they fit.
std::vector<RegionSummary> bake_spilled(SpilledCells cells, const BakeContext& context,
                                        Scratch& scratch, BakeBudget& budget);

}  // namespace ferry
