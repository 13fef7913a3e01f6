#pragma once

#include "worker/context.h"

namespace ferry {

// What a worker uses and has done, for operators. It rides on the heartbeat, so that a worker needs
// no port for metrics. No count ever falls while the process lives.
class Vitals {
 public:
  explicit Vitals(WorkerContext& context);

  // Before a job's tally is forgotten.
  void retire(const Tally& tally);
  void describe(pb::Heartbeat& heartbeat) const;

 private:
  void measure();

  WorkerContext& context_;
  pb::Vitals retired_;
  pb::Vitals latest_;
  Instant measured_at_;
  Lifetime lifetime_;
};

}  // namespace ferry
