#pragma once

#include "worker/common/context.h"
#include "worker/status/job_stats.h"

namespace ferry {

// Reports a worker's metrics, its speed, its congested links and the peers that it cannot reach in
// each heartbeat. A broken connection does not show which end is at fault. So the worker pings that
// peer and a few others at random, and goes on pinging each until it answers.
//
// A peer may be too busy to answer for many seconds, but its kernel is not. So the port of a peer
// on another machine is probed too, as soon as the link to it has carried nothing for a second.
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
    std::optional<Instant> pinged_since;  // Its link has only stalled, if it has none.
    bool is_asked = false;
    bool has_missed_a_ping = false;
    bool is_probed = false;
    uint32_t failed_probes = 0;  // In a row.
  };

  void measure(const JobStats& stats);
  bool is_on_another_machine(const Address& peer) const;
  void sample_links();
  void review_suspects();
  void ping(WorkerNumber number, Suspect& suspect);
  void probe(WorkerNumber number, Suspect& suspect);
  void call_witnesses();

  const WorkerContext& context_;
  const ThreadMeter& meter_;
  const std::string machine_;
  std::map<WorkerNumber, Suspect> suspects_;
  std::map<WorkerNumber, Instant> reached_;            // When each suspect last answered.
  std::map<WorkerNumber, pb::Congestion> congestion_;  // Since the last heartbeat.
  uint64_t network_bytes_ = 0;
  pb::ProcessMetrics metrics_;
  Instant measured_at_;
  Lifetime lifetime_;
};

}  // namespace ferry
