#pragma once

#include "worker/context.h"

namespace ferry {

// Lays the workers out in a square, by number. Each has links along its row and its column, about
// 2 sqrt(N) in all, and reaches any other through the corner at which their lines cross. A worker
// that goes moves no other, so only the routes through it change.
//
// Gives the worker to which to hand what is for `to`: a corner that is up and not drained, or else
// `to` itself.
inline WorkerNumber next_on_grid(const ClusterView& cluster, WorkerNumber to) {
  if (cluster.live_workers.empty()) return to;
  uint32_t side = 1;
  while (side * side <= cluster.live_workers.rbegin()->first) ++side;
  const auto corner = [side](uint32_t row_of, uint32_t column_of) {
    return static_cast<WorkerNumber>(row_of - row_of % side + column_of % side);
  };
  for (const WorkerNumber relay : {corner(cluster.number, to), corner(to, cluster.number)}) {
    const auto peer = cluster.live_workers.find(relay);
    if (relay != cluster.number && peer != cluster.live_workers.end() && !peer->second.drained)
      return relay;
  }
  return to;
}

}  // namespace ferry
