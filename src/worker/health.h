#pragma once

#include "store/tile_store.h"
#include "worker/context.h"
#include "worker/pace.h"

namespace ferry {

// What a worker can tell the leader of its own troubles: its disk, its pace, and the peers it
// cannot reach.
class Health {
 public:
  Health(WorkerContext& context, const Disk& disk, const TileStore& tiles, const Pace& pace);

  void note_broken(const Address& peer);
  void describe(pb::Heartbeat& heartbeat);

 private:
  // A run of failed connections to one peer.
  struct Outage {
    Instant first;
    Instant last;
  };

  void measure_disk();

  WorkerContext& context_;
  const Disk& disk_;
  const TileStore& tiles_;
  const Pace& pace_;
  Disk::Space space_;
  uint64_t write_failures_ = 0;
  Instant last_write_failure_;
  std::map<Address, Outage> outages_;
  Lifetime lifetime_;
};

}  // namespace ferry
