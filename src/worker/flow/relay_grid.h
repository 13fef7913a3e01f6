#pragma once

#include <array>

#include "worker/common/cluster_view.h"

namespace ferry {

// The two first hops that lead to one worker, the usual one first. They may be the same.
using FirstHops = std::array<WorkerNumber, 2>;

// The relay grid keeps a worker's links to about 2√n. Workers are laid out in rows by number. Each
// has links along its row and its column, and reaches any other through either corner where their
// row and column cross. If neither corner is up and may relay, the first hop is `to` itself. The
// width is fixed, so a worker that joins or leaves moves no other, and a farm of one row is a full
// mesh.
inline FirstHops next_on_grid(const ClusterView& cluster, uint32_t columns, WorkerNumber to) {
  const auto corner = [&](uint32_t row_of, uint32_t column_of, WorkerNumber otherwise) {
    const auto relay = static_cast<WorkerNumber>(row_of - row_of % columns + column_of % columns);
    const auto peer = cluster.live_workers.find(relay);
    const bool is_fit =
        relay != cluster.number && peer != cluster.live_workers.end() && !peer->second.is_no_relay;
    return is_fit ? relay : otherwise;
  };
  const WorkerNumber usual = corner(cluster.number, to, corner(to, cluster.number, to));
  return {usual, corner(to, cluster.number, usual)};
}

// How many times too slow a worker's links are, by their round trip beside another's. It is one
// unless the difference is large.
inline double congestion_of(Duration round_trip, Duration other) {
  constexpr Duration kHarmless = 20ms;
  return std::max(1.0, seconds(round_trip) / seconds(2 * other + kHarmless));
}

// Whether parcels for `to` keep to their usual relay, given its congestion beside the other's. A
// congested relay loses destinations by degrees, so that its traffic does not swing.
inline bool keeps_its_relay(WorkerNumber to, double congestion) {
  constexpr int kDegrees = 7;
  return congestion <= 1 + static_cast<double>(to % kDegrees) / kDegrees;
}

}  // namespace ferry
