#pragma once

#include <set>
#include <span>
#include <unordered_map>

#include "protocol/terms.h"

namespace ferry {

// For one job, the next unit of each tile that this worker is first keeper of, in the order in
// which they are to be opened. No piece of such a unit has been given out. Only the constructor
// walks the tiles, since a few workers may have a hundred thousand each.
class NextUnits {
 public:
  struct Next {
    uint32_t pass = 0;
    uint32_t position = 0;  // The tile's place in the patch.
    uint32_t tile = 0;
    uint32_t first = 0;

    friend auto operator<=>(const Next&, const Next&) = default;
  };

  // At first no tile has a next unit.
  NextUnits(std::span<const uint32_t> tiles, uint32_t samples) : samples_(samples) {
    for (uint32_t position = 0; position < tiles.size(); ++position)
      by_tile_.try_emplace(tiles[position], Next{kNoPass, position, tiles[position], samples});
  }

  bool has_tile(uint32_t tile) const { return by_tile_.contains(tile); }
  size_t tiles() const { return by_tile_.size(); }
  const std::set<Next>& in_order() const { return in_order_; }
  // Its pass is kNoPass if the tile has no next unit. The tile must be in the patch.
  Next of(uint32_t tile) const { return by_tile_.at(tile); }
  // The samples of all the tiles, from their next units on.
  uint64_t samples_left() const { return samples_left_; }

  // With the frame's count of samples or more, the tile has no next unit.
  void set_first(uint32_t tile, uint32_t first) {
    Next& next = by_tile_.at(tile);
    first = min(first, samples_);
    if (first == next.first) return;
    in_order_.erase(next);
    samples_left_ = samples_left_ + next.first - first;
    next.first = first;
    next.pass = pass_of(first, samples_);
    if (first < samples_) in_order_.insert(next);
  }

 private:
  uint32_t samples_;
  uint64_t samples_left_ = 0;
  std::unordered_map<uint32_t, Next> by_tile_;
  std::set<Next> in_order_;
};

}  // namespace ferry
