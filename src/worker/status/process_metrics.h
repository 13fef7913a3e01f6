#pragma once

#include "worker/common/context.h"
#include "worker/status/job_stats.h"

namespace ferry {

// A worker's metrics for operators. They travel in the heartbeat, so a worker needs no port for
// metrics. The counters never fall while the process lives.
class ProcessMetrics {
 public:
  ProcessMetrics(const WorkerContext& context, const JobStats& stats);

  // Adds a job's counters to the totals. Call it before they are forgotten.
  void retire(const JobCounters& tally);
  void describe(pb::Heartbeat& heartbeat) const;

 private:
  void measure();

  const WorkerContext& context_;
  const JobStats& stats_;
  pb::ProcessMetrics retired_;
  pb::ProcessMetrics latest_;
  Instant measured_at_;
  Lifetime lifetime_;
};

}  // namespace ferry
