#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/control.pb.h"
#include "protocol/terms.h"

namespace ferry {

// Divides the screen among the homes, as runs of tiles along a Hilbert curve, and learns to do it
// better: what a tile costs is its rays a path, and what a home is worth is the rays of the pieces
// that it traced. Borrowing keeps every home busy, so that needs no clock, and takes in both the
// speed of its machine and the rays that others send it.
//
// A home's replicas and textures suit the patch that it has. So a boundary stays where it was, in
// this frame or the last of the same view, unless a patch would be clearly too big or too small,
// and then it moves by a small step.
class Patches {
 public:
  struct Home {
    WorkerNumber worker = kNoWorker;
    uint32_t threads = 1;
  };

  explicit Patches(const TileGrid& grid);

  // The tiles, along the curve.
  const std::vector<uint32_t>& order() const { return order_; }

  void hear(WorkerNumber worker, const pb::JobReport& report);
  // Starts to measure the homes afresh.
  void restart();
  // Takes over what an earlier frame of the same view has learned.
  void inherit(const Patches& earlier);

  // The home of each tile in `order`. `homes` are sorted, and there is at least one.
  std::vector<WorkerNumber> deal(std::span<const Home> homes);

 private:
  struct Meter {
    uint64_t rays = 0;
    uint64_t rays_at_restart = 0;
  };

  std::map<WorkerNumber, double> measured_worth() const;
  std::vector<double> worth_of(std::span<const Home> homes) const;
  std::vector<double> cumulative_costs() const;

  TileGrid grid_;
  std::vector<uint32_t> order_;
  std::vector<uint32_t> costs_;  // For each tile; zero if it is not known.
  std::map<WorkerNumber, Meter> meters_;
  bool is_measuring_ = false;
  std::map<WorkerNumber, double> worth_;  // In any unit.
  std::map<WorkerNumber, size_t> ends_;   // Of the patches, in `order_`.
};

}  // namespace ferry
