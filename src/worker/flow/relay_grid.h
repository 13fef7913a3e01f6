#pragma once

#include "worker/common/cluster_view.h"

namespace ferry {

// Returns the first hop toward `to` on the relay grid, which keeps a worker's links to about 2√n.
// Workers are laid out in rows by number. Each has links along its row and its column, and reaches
// any other through a corner where their row and column cross. If neither corner is up and
// relays, the first hop is `to` itself. The width is fixed, so a worker that joins or leaves
// moves no other, and a farm of one row is a full mesh.
inline WorkerNumber next_on_grid(const ClusterView& cluster, uint32_t columns, WorkerNumber to) {
  const auto corner = [columns](uint32_t row_of, uint32_t column_of) {
    return static_cast<WorkerNumber>(row_of - row_of % columns + column_of % columns);
  };
  for (const WorkerNumber relay : {corner(cluster.number, to), corner(to, cluster.number)}) {
    const auto peer = cluster.live_workers.find(relay);
    if (relay != cluster.number && peer != cluster.live_workers.end() && !peer->second.is_no_relay)
      return relay;
  }
  return to;
}

}  // namespace ferry
