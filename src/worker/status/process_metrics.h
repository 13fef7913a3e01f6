#pragma once

#include "worker/context.h"

namespace ferry {

// What a worker uses and has done, for operators. It rides on the heartbeat, so that a worker needs
// no port for metrics. No count ever falls while the process lives.
class ProcessMetrics {
 public:
  explicit ProcessMetrics(WorkerContext& context);

  // Before a job's tally is forgotten.
  void retire(const JobCounters& tally);
  void describe(pb::Heartbeat& heartbeat) const;

 private:
  void measure();

  WorkerContext& context_;
  pb::ProcessMetrics retired_;
  pb::ProcessMetrics latest_;
  Instant measured_at_;
  Lifetime lifetime_;
};

}  // namespace ferry
