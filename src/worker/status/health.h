#pragma once

#include "worker/common/context.h"
#include "worker/status/job_stats.h"

namespace ferry {

// Reports a worker's metrics, its speed and the peers that it cannot reach in each heartbeat. A
// broken connection does not show which end is at fault. So the worker pings that peer and a few
// others at random, and goes on pinging each until it answers.
class Health {
 public:
  Health(const WorkerContext& context, const ThreadMeter& meter, const JobStats& stats);

  void note_broken(const Address& peer);
  void suspect(WorkerNumber peer);
  static pb::Response echo(const pb::Ping& ping);
  void describe(pb::Heartbeat& heartbeat);

 private:
  struct Suspect {
    ClusterView::Peer peer;
    Instant since;
    bool is_asked = false;
  };

  void measure(const JobStats& stats);
  void ping_suspects();

  const WorkerContext& context_;
  const ThreadMeter& meter_;
  std::map<WorkerNumber, Suspect> suspects_;
  pb::ProcessMetrics metrics_;
  Instant measured_at_;
  Lifetime lifetime_;
};

}  // namespace ferry
