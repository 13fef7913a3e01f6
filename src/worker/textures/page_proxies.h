#pragma once

#include <bit>

#include "protocol/wire/page_name.h"
#include "worker/flow/relay_grid.h"

namespace ferry {

// Returns the worker to ask for a page whose server is too busy, or kNoWorker to ask the server.
//
// Each page has an owner, chosen by its hash among all the workers. A request follows the relay
// grid to the owner, and each worker on the way is a caching proxy. So the server sends the page
// once, the owner once to each row, and no worker more often than it has links. A worker that comes
// or goes changes the owners of few pages.
inline WorkerNumber proxy_for(const PageName& page, const ClusterView& cluster, uint32_t columns) {
  constexpr uint32_t kMostDraws = 16;
  if (cluster.live_workers.empty()) return kNoWorker;
  const uint32_t numbers = std::bit_ceil(cluster.live_workers.rbegin()->first + 1U);
  for (uint32_t draw = 0; draw < kMostDraws; ++draw) {
    const auto owner =
        static_cast<WorkerNumber>(hash_of(page.texture.low, page.offset, draw) % numbers);
    const auto peer = cluster.live_workers.find(owner);
    if (peer == cluster.live_workers.end() || peer->second.is_no_relay) continue;
    return owner == cluster.number ? kNoWorker : next_on_grid(cluster, columns, owner).front();
  }
  return kNoWorker;
}

}  // namespace ferry
