#include "bake/spilled_partition.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {
namespace {

constexpr uint32_t kLevelsPerPass = 6;
// The cells of a pass's last level need a whole sample each, although splits are uneven.
constexpr uint64_t kPassSample = Split::kSampleSize << kLevelsPerPass;
// The write buffers of those cells. The sample takes less, and is gone by then.
constexpr uint64_t kPassMemory = kBatchBytes << kLevelsPerPass;

template <typename T>
std::vector<T> concatenated(std::vector<std::vector<T>> runs) {
  std::vector<T> all;
  for (std::vector<T>& run : runs) std::ranges::move(run, std::back_inserter(all));
  return all;
}

// The most items of a cell that one thread is to load.
uint64_t loadable_items(uint64_t total, uint64_t region_size, uint64_t memory) {
  // Bigger cells would gain nothing, and fall out of the cache.
  constexpr uint64_t kAmple = 1 << 17;
  // Keeping more threads busy than this is not worth a further pass over the disk.
  constexpr uint64_t kMostLanes = 16;
  const uint64_t threads = tbb::this_task_arena::max_concurrency();
  uint64_t items = max(most_region_items(region_size), 8 * Split::kSampleSize);
  while (items < min(kAmple, total / (4 * threads)) &&
         memory_to_bake(2 * items, region_size) <= memory / min(threads, kMostLanes)) {
    items *= 2;
  }
  return items;
}

// The pieces of about `count` of a cell's items: all those below some rank.
std::vector<Piece> sample_of(SpilledCell& spilled, uint64_t count, MemoryBudget& budget) {
  const uint64_t last_rank = ~uint64_t{0} / max(spilled.size(), count) * count;
  // Only repeated ids can stray this far from the count, and sorting reports those.
  const uint64_t most = 2 * count;
  RankedPieces sample(most);
  tbb::mutex mutex;
  const auto gather = [&]<typename T>(std::span<const T> items) {
    std::vector<const T*> chosen;
    for (const T& item : items) {
      if (rank_of(item) <= last_rank) chosen.push_back(&item);
    }
    const std::lock_guard lock(mutex);
    for (const T* item : chosen) {
      if (sample.size() == most) break;
      sample.add(intersection(box_of(*item), spilled.cell.bounds), rank_of(*item));
    }
  };
  scan(spilled.triangles, Scan::kKeep, budget, gather);
  scan(spilled.instances, Scan::kKeep, budget, gather);
  if (sample.size() < Split::kSampleSize) throw RankedPieces::repeated_id();
  return std::move(sample).sorted();
}

// One pass over a cell, which deals its items into the cells a few levels below it.
class Division {
 public:
  // Below the first level, a cell is split only if the sample shows about `ample_items` in it.
  Division(SpilledCell& parent, uint64_t ample_items, Scratch& scratch, MemoryBudget& budget)
      : parent_(parent), scratch_(scratch), budget_(budget) {
    const uint64_t count = 2 * Split::kSampleSize * divide_up(parent.size(), ample_items);
    const std::vector<Piece> sample = sample_of(parent, min(count, kPassSample), budget);
    least_sample_ = max(Split::kSampleSize, ample_items * sample.size() / parent.size());
    grow(parent.cell, sample);
  }

  // In k-d order.
  SpilledCells deal() && {
    deal(&SpilledCell::triangles);
    deal(&SpilledCell::instances);
    return std::move(children_);
  }

 private:
  struct Node {
    std::optional<Split> split;
    std::array<size_t, 2> next;  // Nodes; or in a leaf, first its child.
  };

  size_t grow(const Cell& cell, std::span<const Piece> sample) {
    const size_t node = nodes_.size();
    const uint32_t level = cell.depth - parent_.cell.depth;
    if (level == kLevelsPerPass || (level > 0 && sample.size() < least_sample_)) {
      nodes_.push_back({std::nullopt, {children_.size()}});
      children_.push_back(std::make_unique<SpilledCell>(scratch_));
      children_.back()->cell = cell;
      children_.back()->prototype = parent_.prototype;
      return node;
    }
    const Split split = Split::choose(cell, sample);
    nodes_.push_back({split, {}});
    for (const int side : {0, 1}) {
      const size_t below = grow(split.child(cell, side), split.child(sample, side));
      nodes_[node].next[side] = below;
    }
    return node;
  }

  // Calls `reach(child)` for each child that gets some of the piece.
  template <typename Reach>
  void route(Piece piece, size_t node, const Reach& reach) const {
    while (const std::optional<Split>& split = nodes_[node].split) {
      const int side = split->sends(piece, 1) ? 1 : 0;
      if (side == 1 && split->sends(piece, 0)) {
        route({split->clip(piece.box, 0), piece.item, piece.lot}, nodes_[node].next[0], reach);
      }
      piece.box = split->clip(piece.box, side);
      node = nodes_[node].next[side];
    }
    reach(nodes_[node].next[0]);
  }

  template <typename T>
  void deal(Pile<T> SpilledCell::*pile) {
    for (const auto& child : children_) ((*child).*pile).start_buffering();
    scan(parent_.*pile, Scan::kConsume, budget_, [&](std::span<const T> items) {
      std::vector<std::vector<uint16_t>> hands(children_.size());
      for (size_t index = 0; index < items.size(); ++index) {
        const Piece piece{intersection(box_of(items[index]), parent_.cell.bounds), 0,
                          static_cast<uint32_t>(rank_of(items[index]))};
        route(piece, 0, [&](size_t child) { hands[child].push_back(index); });
      }
      std::vector<T> hand;
      hand.reserve(items.size());
      for (size_t child = 0; child < hands.size(); ++child) {
        hand.clear();
        for (const uint16_t index : hands[child]) hand.push_back(items[index]);
        ((*children_[child]).*pile).append(hand);
      }
    });
    for (const auto& child : children_) ((*child).*pile).seal();
  }

  SpilledCell& parent_;
  Scratch& scratch_;
  MemoryBudget& budget_;
  uint64_t least_sample_ = 0;
  std::vector<Node> nodes_;
  SpilledCells children_;
};

// Replaces each cell of more than `loadable` items by smaller ones, several at a time.
SpilledCells divide_once(SpilledCells cells, uint64_t loadable, uint64_t ample, Scratch& scratch,
                         MemoryBudget& budget) {
  // A third of the memory is left for the batches that they read.
  const size_t lanes = budget.lanes_for(kPassMemory * 3 / 2);
  budget.set_aside(lanes * kPassMemory, "sorting the scene on disk");
  std::vector<SpilledCells> replacements(cells.size());
  for_each_index(cells.size(), lanes, [&](size_t index) {
    std::unique_ptr<SpilledCell> cell = std::move(cells[index]);
    if (cell->size() <= loadable) {
      replacements[index].push_back(std::move(cell));
    } else {
      replacements[index] = Division(*cell, ample, scratch, budget).deal();
    }
  });
  release_free_memory();
  budget.give_back(lanes * kPassMemory);
  return concatenated(std::move(replacements));
}

SpilledCells divide_until_loadable(SpilledCells cells, uint64_t region_size, Scratch& scratch,
                                   MemoryBudget& budget) {
  uint64_t total = 0;
  for (const auto& cell : cells) total += cell->size();
  const uint64_t loadable = loadable_items(total, region_size, budget.available());
  // A cell that bake_cell would leave whole must not be split. The chance that a whole sample
  // doubles a count is below 1e-40.
  const uint64_t ample = max(loadable * 7 / 8, 2 * most_region_items(region_size));
  while (std::ranges::any_of(cells, [&](const auto& cell) { return cell->size() > loadable; })) {
    cells = divide_once(std::move(cells), loadable, ample, scratch, budget);
  }
  return cells;
}

}  // namespace

std::vector<RegionSummary> bake_spilled(SpilledCells cells, const BakeContext& context,
                                        Scratch& scratch, MemoryBudget& budget) {
  cells = divide_until_loadable(std::move(cells), context.region_size, scratch, budget);
  const std::string what =
      fmt::format("building regions of {} (--region-size)", format_size(context.region_size));
  std::vector<std::vector<RegionSummary>> baked(cells.size());
  const auto describe = [&](size_t index) {
    return BudgetedTask{memory_to_bake(cells[index]->size(), context.region_size), what};
  };
  run_within(budget, cells.size(), describe, [&](size_t index) {
    SpilledCell& spilled = *cells[index];
    const Items items{spilled.triangles.take_all(), spilled.instances.take_all()};
    baked[index] = bake_cell(items, spilled.cell, context);
    for (RegionSummary& region : baked[index]) region.prototype = spilled.prototype;
  });
  return concatenated(std::move(baked));
}

}  // namespace ferry
