#pragma once

#include "coordinator/membership/membership.h"

namespace ferry {

// How many more states of one job's tiles each worker's disk has room for. A job is admitted by the
// room of all the disks together, and is dealt by threads. So a small disk's further tiles must go
// to others.
class TileAllowance {
 public:
  // Allows anything.
  TileAllowance() = default;
  // One state of each of the `tiles` takes `bytes`, and they may have that `share` of each disk's
  // room.
  TileAllowance(const Membership& membership, uint64_t bytes, uint32_t tiles, double share);

  bool is_unlimited() const { return allowed_.empty(); }
  void take(WorkerNumber worker, uint32_t states) {
    if (worker < taken_.size()) taken_[worker] += states;
  }
  // Zero while the worker has room. After that it rises towards one, the faster the less it had.
  double excess(WorkerNumber worker) const {
    if (worker >= taken_.size() || taken_[worker] < allowed_[worker]) return 0;
    return 1 - (allowed_[worker] + 1) / (taken_[worker] + 2);
  }

 private:
  std::vector<double> allowed_;  // Both are by worker.
  std::vector<double> taken_;
};

}  // namespace ferry
