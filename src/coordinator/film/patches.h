#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/terms.h"

namespace ferry {

// Divides the screen among the homes, as runs of tiles along a Hilbert curve, in proportion to
// their threads. Work stealing makes up for tiles that cost more than others.
//
// A home's replicas and texture pages suit the patch that it has. So when workers come or go, a
// boundary stays where it was, in this frame or the last of the same view, unless a patch would be
// clearly too big or too small.
class Patches {
 public:
  struct Home {
    WorkerNumber worker = kNoWorker;
    uint32_t threads = 1;
  };

  explicit Patches(const TileGrid& grid);

  // The tiles, along the curve.
  const std::vector<uint32_t>& order() const { return order_; }

  // Starts from the boundaries of an earlier frame of the same view.
  void inherit(const Patches& earlier);

  // The home of each tile in `order`. `homes` are sorted, and there is at least one.
  std::vector<WorkerNumber> deal(std::span<const Home> homes);

 private:
  TileGrid grid_;
  std::vector<uint32_t> order_;
  std::map<WorkerNumber, double> ends_;  // In pixels along the curve, not yet rounded to tiles.
};

}  // namespace ferry
