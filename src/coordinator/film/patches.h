#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/terms.h"

namespace ferry {

// Divides the image among the homes, as runs of tiles along a Hilbert curve, in proportion to their
// threads' speed. Work stealing makes up for tiles that cost more than others.
//
// A home's replicas and texture pages suit the patch that it has, so patches are sticky. When
// workers come or go, each boundary stays where it was in this frame, or in the last frame of the
// same view, unless a patch would be clearly too big or too small. A newcomer takes the place of
// one that has gone, or every patch between the two would change hands.
class Patches {
 public:
  struct Home {
    WorkerNumber worker = kNoWorker;
    double threads = 1;  // Of the usual speed.
  };

  explicit Patches(const TileGrid& grid);

  // The tiles' numbers, in order along the curve.
  const std::vector<uint32_t>& order() const { return order_; }

  // Starts from the boundaries of an earlier frame of the same view.
  void inherit(const Patches& earlier);

  // Returns the home of each tile in `order`. `homes` must not be empty, and are taken in this
  // order whenever the farm has grown.
  std::vector<WorkerNumber> deal(std::span<const Home> homes);

 private:
  // Returns the homes in the order of their patches.
  std::vector<Home> seat(std::span<const Home> homes);

  TileGrid grid_;
  std::vector<uint32_t> order_;
  std::vector<WorkerNumber> seats_;      // The order of the patches, with homes that have gone.
  std::map<WorkerNumber, double> ends_;  // Where each patch ends, in pixels along the curve.
};

}  // namespace ferry
