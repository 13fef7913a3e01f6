#include "bake/spilled_partition.h"

#include <algorithm>

#include "bake/cell_tree.h"
#include "base/error.h"

namespace ferry {
namespace {

// Enough to tell a cell that must be split from one that is a tenth smaller.
constexpr uint64_t kLeastSample = 8192;

// One reading of a cell, which divides it by as many levels as there is memory for.
struct Pass {
  explicit Pass(uint64_t available) {
    while (levels > 4 && memory() + kScanMemory > available) --levels;
  }

  // The cells of its last level need a whole sample each, although splits are uneven.
  uint64_t sample() const { return Split::kSampleSize << levels; }
  // The write buffers of its cells. The sample takes less, and is gone by then.
  uint64_t memory() const { return kBatchBytes << levels; }

  uint32_t levels = 6;
};

template <typename T>
std::vector<T> concatenated(std::vector<std::vector<T>> runs) {
  std::vector<T> all;
  for (std::vector<T>& run : runs) std::ranges::move(run, std::back_inserter(all));
  return all;
}

// The most items of a cell that one thread is to load.
uint64_t loadable_items(uint64_t total, const BakeContext& context, uint64_t memory) {
  // Bigger cells would gain nothing, and fall out of the cache.
  constexpr uint64_t kAmple = 1 << 17;
  // Keeping more threads busy than this is not worth a further pass over the disk.
  constexpr uint64_t kMostBusyThreads = 16;
  const uint64_t threads = tbb::this_task_arena::max_concurrency();
  uint64_t items = max(most_region_items(context.region_size), 8 * Split::kSampleSize);
  while (items < min(kAmple, total / (4 * threads)) &&
         memory_to_bake(2 * items, context.region_size, context.has_motion) <=
             memory / min(threads, kMostBusyThreads)) {
    items *= 2;
  }
  return items;
}

template <typename T>
std::vector<T> take_all(Pile<T>& pile, uint64_t most_distinct) {
  std::vector<T> items;
  items.reserve(room_to_collect(pile.size(), most_distinct));
  std::vector<T> records;
  for (size_t batch = 0; batch < pile.batch_count(); ++batch) {
    records.clear();
    pile.take(batch, records);
    collect<T>(items, records);
  }
  return items;
}

CellTree grow_tree(SpilledCell& spilled, uint64_t ample, uint64_t region_size, Pass pass,
                   BakeBudget& budget) {
  for (uint64_t items = spilled.size();;) {
    const uint64_t count =
        clamp(2 * Split::kSampleSize * divide_up(items, ample), kLeastSample, pass.sample());
    RankSample sample(spilled.cell, items, count, items);
    spilled.piles.for_each([&](auto& pile) {
      scan(pile, Scan::kKeep, budget, [&](auto batch) { sample.offer(batch); });
    });
    CellTree tree(sample, ample, region_size, pass.levels);
    // Where most items are copies, the sample was too thin to tell.
    if (tree.leaves().size() > 1 || tree.leaves()[0].most_items >= items / 2) return tree;
    items = tree.leaves()[0].most_items;
  }
}

template <typename T>
void deal(Pile<T>& pile, const CellTree& tree, const SpilledCells& children, BakeBudget& budget) {
  for (const auto& child : children) child->piles.of<T>().start_buffering();
  scan(pile, Scan::kConsume, budget, [&](std::span<const T> items) {
    std::vector<std::vector<uint16_t>> hands(children.size());
    for (size_t index = 0; index < items.size(); ++index) {
      tree.route(items[index], [&](size_t child) { hands[child].push_back(index); });
    }
    std::vector<T> hand;
    hand.reserve(items.size());
    for (size_t child = 0; child < hands.size(); ++child) {
      hand.clear();
      for (const uint16_t index : hands[child]) hand.push_back(items[index]);
      children[child]->append<T>(hand);
    }
  });
  for (const auto& child : children) child->piles.of<T>().seal();
}

// Deals a cell's items into the cells a few levels below it, and returns them in k-d order.
SpilledCells divide(std::unique_ptr<SpilledCell> parent, uint64_t ample, uint64_t region_size,
                    Pass pass, Scratch& scratch, BakeBudget& budget) {
  const CellTree tree =
      grow_tree(*parent, ample / parent->heft(), region_size / parent->heft(), pass, budget);
  SpilledCells children;
  if (tree.leaves().size() == 1) {
    parent->most_distinct = tree.leaves()[0].most_items;
    children.push_back(std::move(parent));
    return children;
  }
  for (const CellTree::Leaf& leaf : tree.leaves()) {
    children.push_back(std::make_unique<SpilledCell>(scratch));
    children.back()->cell = leaf.cell;
    children.back()->prototype = parent->prototype;
  }
  parent->piles.for_each([&](auto& pile) { deal(pile, tree, children, budget); });
  return children;
}

bool is_settled(const SpilledCell& cell, uint64_t loadable) {
  return cell.size() * cell.heft() <= loadable || cell.most_distinct;
}

// Replaces each cell of more than `loadable` items by smaller ones, several at a time.
SpilledCells divide_once(SpilledCells cells, uint64_t loadable, uint64_t region_size,
                         Scratch& scratch, BakeBudget& budget) {
  const Pass pass(budget.available());
  // A third of the memory is left for the batches that they read.
  const size_t lanes = budget.lanes_for(pass.memory() * 3 / 2);
  budget.set_aside(lanes * pass.memory(), "sorting the scene on disk");
  std::vector<SpilledCells> replacements(cells.size());
  for_each_index(cells.size(), lanes, [&](size_t index) {
    std::unique_ptr<SpilledCell> cell = std::move(cells[index]);
    if (is_settled(*cell, loadable)) {
      replacements[index].push_back(std::move(cell));
    } else {
      replacements[index] =
          divide(std::move(cell), loadable * 7 / 8, region_size, pass, scratch, budget);
    }
  });
  release_free_memory();
  budget.give_back(lanes * pass.memory());
  return concatenated(std::move(replacements));
}

SpilledCells divide_until_loadable(SpilledCells cells, const BakeContext& context, Scratch& scratch,
                                   BakeBudget& budget) {
  uint64_t total = 0;
  for (const auto& cell : cells) total += cell->size() * cell->heft();
  const uint64_t loadable = loadable_items(total, context, budget.available());
  while (!std::ranges::all_of(cells, [&](const auto& c) { return is_settled(*c, loadable); })) {
    cells = divide_once(std::move(cells), loadable, context.region_size, scratch, budget);
  }
  return cells;
}

}  // namespace

uint64_t SpilledCell::room() const {
  const uint64_t most = most_distinct.value_or(size());
  return ItemKinds::sum([&]<typename T>() { return room_to_collect(piles.of<T>().size(), most); });
}

Items SpilledCell::take_items() {
  const uint64_t most = most_distinct.value_or(size());
  return {std::in_place, [&]<typename T>() { return take_all(piles.of<T>(), most); }};
}

std::vector<RegionSummary> bake_spilled(SpilledCells cells, const BakeContext& context,
                                        Scratch& scratch, BakeBudget& budget) {
  cells = divide_until_loadable(std::move(cells), context, scratch, budget);
  scratch.start_shrinking();  // The regions take the room of the cells that they are made from.
  const std::string what = building_regions(context.region_size);
  std::vector<std::vector<RegionSummary>> baked(cells.size());
  const auto describe = [&](size_t index) {
    return BudgetedTask{memory_to_bake(cells[index]->room() * cells[index]->heft(),
                                       context.region_size, context.has_motion),
                        what};
  };
  run_within(budget, cells.size(), describe, [&](size_t index) {
    SpilledCell& spilled = *cells[index];
    baked[index] = bake_cell(spilled.take_items(), spilled.cell, context);
    for (RegionSummary& region : baked[index]) region.prototype = spilled.prototype;
  });
  return concatenated(std::move(baked));
}

}  // namespace ferry
