#pragma once

#include "worker/common/cluster_view.h"

namespace ferry {

// Lays the workers out in rows, by number. Each has links along its row and its column, and reaches
// any other through a corner at which their lines cross. The width is fixed, so a worker that comes
// or goes moves no other, and a farm of one row is a full mesh.
//
// Gives the worker to which to hand what is for `to`: a corner that is up and not drained, or else
// `to` itself.
inline WorkerNumber next_on_grid(const ClusterView& cluster, uint32_t columns, WorkerNumber to) {
  const auto corner = [columns](uint32_t row_of, uint32_t column_of) {
    return static_cast<WorkerNumber>(row_of - row_of % columns + column_of % columns);
  };
  for (const WorkerNumber relay : {corner(cluster.number, to), corner(to, cluster.number)}) {
    const auto peer = cluster.live_workers.find(relay);
    if (relay != cluster.number && peer != cluster.live_workers.end() && !peer->second.drained)
      return relay;
  }
  return to;
}

}  // namespace ferry
