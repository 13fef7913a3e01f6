#pragma once

#include <functional>

#include "worker/flow/relay_grid.h"

namespace ferry {

// Workers with the same answer share a machine, so a message between them uses no network.
using MachineOf = std::function<std::string(const Address&)>;

// Where one worker sends each parcel next. It uses the grid of relay_grid.h, unless the farm has so
// many workers on a machine that trunks need fewer links.
//
// A trunk is a link that carries all that goes from one machine to another, and the workers at its
// ends are its porters. A parcel goes to its trunk, across the network once, and on to its
// destination. So among 400 workers on 50 machines, a worker has 13 links and not 39, and the
// network has a sixth of the links and half of the bytes. No machine handles the parcels of two
// others. Where there are few machines, each pair has several trunks, so that all workers are
// porters. See journal/trunks.md.
//
// Workers need not agree on any of this. A relay sends a parcel only to a worker on its
// destination's machine, or to the destination if that is on its own.
struct Relays {
  Relays() = default;
  Relays(const ClusterView& cluster, uint32_t grid_columns, const MachineOf& machine_of);

  // Both are indexed by destination.
  std::vector<FirstHops> for_own;
  std::vector<FirstHops> for_others;
  size_t neighbours = 0;  // The workers that it has links to.
};

}  // namespace ferry
