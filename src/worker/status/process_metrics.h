#pragma once

#include "worker/common/context.h"
#include "worker/status/job_stats.h"

namespace ferry {

// What a worker uses and has done, for operators. It rides on the heartbeat, so that a worker needs
// no port for metrics. No count ever falls while the process lives.
class ProcessMetrics {
 public:
  ProcessMetrics(const WorkerContext& context, const JobStats& stats);

  // Before a job's tally is forgotten.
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
