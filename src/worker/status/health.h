#pragma once

#include "worker/common/context.h"
#include "worker/status/thread_meter.h"

namespace ferry {

// What a worker can tell the leader of its own troubles: its speed, and the peers it cannot reach.
// A broken connection does not say which end is at fault, so it pings that peer and a few others,
// and goes on pinging each until it answers.
class Health {
 public:
  Health(const WorkerContext& context, const ThreadMeter& meter);

  void note_broken(const Address& peer);
  void suspect(WorkerNumber peer);
  void describe(pb::Heartbeat& heartbeat);

 private:
  struct Suspect {
    ClusterView::Peer peer;
    Instant since;
    bool is_asked = false;
  };

  void ping_suspects();

  const WorkerContext& context_;
  const ThreadMeter& meter_;
  std::map<WorkerNumber, Suspect> suspects_;
  Lifetime lifetime_;
};

}  // namespace ferry
