#pragma once

#include <oneapi/tbb/mutex.h>

#include <mutex>
#include <optional>

#include "bake/items.h"
#include "bake/split.h"

namespace ferry {

// All that a sample needs of an item.
struct SampledItem {
  uint64_t rank;
  Box box;
};
inline uint64_t rank_of(const SampledItem& item) { return item.rank; }
inline Box box_of(const SampledItem& item) { return item.box; }

// The pieces of some share of a cell's items: all those below some rank. It is safe to offer from
// many threads.
class RankSample {
 public:
  // About `count` in every `out_of`, of a cell with `items` at most.
  RankSample(const Cell& cell, uint64_t items, uint64_t count, uint64_t out_of);

  // Items of a higher rank are passed over.
  uint64_t last_rank() const { return last_rank_; }

  template <typename T>
  void offer(std::span<const T> items) {
    std::vector<const T*> chosen;
    for (const T& item : items) {
      if (rank_of(item) <= last_rank_) chosen.push_back(&item);
    }
    if (chosen.empty()) return;
    const std::lock_guard lock(mutex_);
    for (const T* item : chosen) {
      pieces_.make_room();
      pieces_.add(intersection(box_of(*item), cell_.bounds), rank_of(*item));
    }
  }

 private:
  friend class CellTree;

  Cell cell_;
  double share_;
  uint64_t last_rank_;
  tbb::mutex mutex_;
  RankedPieces pieces_;
};

// The top of a cell's k-d tree, grown from a sample, for dealing out items that cannot be held all
// at once. Its planes are the very ones that bake_cell would choose, and it splits no cell that
// bake_cell would leave whole. So baking its leaves in turn gives the cell's own regions.
class CellTree {
 public:
  struct Leaf {
    Cell cell;
    uint64_t most_items;  // Not counting copies.
  };

  // A cell is split only if the sample shows about `ample_items` in it.
  CellTree(RankSample& sample, uint64_t ample_items, uint64_t region_size, uint32_t most_levels);

  // In k-d order.
  const std::vector<Leaf>& leaves() const { return leaves_; }

  // The part of the tree that decides where the items within some box go.
  struct Branch {
    std::vector<size_t> leaves;  // Ascending.
    // If two branches for one box have the same, each item goes to the same places in `leaves`.
    uint64_t hash = 0;
  };
  Branch branch_over(const Box& box) const;

  // Calls `reach(leaf)` for each leaf that gets some of the item.
  template <typename T, typename Reach>
  void route(const T& item, const Reach& reach) const {
    descend({intersection(box_of(item), root_.bounds), 0, static_cast<uint32_t>(rank_of(item))}, 0,
            reach);
  }

 private:
  struct Node {
    std::optional<Split> split;
    std::array<size_t, 2> next;  // Nodes; or in a leaf, first its number.
  };

  void add_to_branch(const Box& box, size_t node, Branch& branch) const;
  size_t grow(const Cell& cell, std::span<const ItemPiece> sample, uint32_t levels);

  template <typename Reach>
  void descend(ItemPiece piece, size_t node, const Reach& reach) const {
    while (const std::optional<Split>& split = nodes_[node].split) {
      // Most planes miss the piece, and this spares it the stalls of a clip.
      if (const bool is_below = !split->may_send(piece.box, 1);
          is_below || !split->may_send(piece.box, 0)) {
        node = nodes_[node].next[is_below ? 0 : 1];
        continue;
      }
      const int side = split->sends(piece, 1) ? 1 : 0;
      if (side == 1 && split->sends(piece, 0)) {
        descend({split->clip(piece.box, 0), piece.item, piece.lot}, nodes_[node].next[0], reach);
      }
      piece.box = split->clip(piece.box, side);
      node = nodes_[node].next[side];
    }
    reach(nodes_[node].next[0]);
  }

  Cell root_;
  double share_;
  double least_sample_ = 0;
  std::vector<Node> nodes_;
  std::vector<Leaf> leaves_;
};

}  // namespace ferry
