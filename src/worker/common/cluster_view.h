#pragma once

#include <map>
#include <vector>

#include "net/transport.h"
#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// A worker's place in the farm, as the newest leader last described it.
struct ClusterView {
  struct Peer {
    Address address;
    uint32_t session = 0;
    bool drained = false;

    friend bool operator==(const Peer&, const Peer&) = default;
  };

  Address leader;
  uint64_t farm = 0;
  WorkerNumber number = kNoWorker;
  uint16_t session = 0;
  std::map<WorkerNumber, Peer> live_workers;  // The workers that are up.
  std::vector<uint32_t> lineup;  // The numbers of the jobs being traced, the preferred first.

  // Whether the farm is tracing any job.
  bool is_tracing() const { return !lineup.empty(); }
  // Null if the worker is not up.
  const Address* address_of(uint32_t worker) const {
    const auto found = live_workers.find(static_cast<WorkerNumber>(worker));
    return found == live_workers.end() ? nullptr : &found->second.address;
  }

  // Scales a timeout that suits a small farm to this one. On a big farm messages wait longer for
  // each other, some link is always slow, and a false alarm costs every worker its attempts.
  Duration stretched(Duration timeout) const {
    return timeout * static_cast<int>(clamp<size_t>(live_workers.size(), 40, 200)) / 40;
  }
};

}  // namespace ferry
