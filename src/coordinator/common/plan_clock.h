#pragma once

#include <cstdint>

namespace ferry {

// The logical clock of a leader's plan. Each part of the plan is stamped with the revision at which
// it last changed, and a worker is sent only the parts that are newer than the last plan it had.
class PlanClock {
 public:
  // For a change that can wait for each worker's next heartbeat.
  uint64_t stamp() { return ++revision_; }
  // For a change that is sent to all workers in this tick.
  uint64_t stamp_urgent() { return urgent_revision_ = stamp(); }

  uint64_t revision() const { return revision_; }
  uint64_t urgent_revision() const { return urgent_revision_; }

 private:
  uint64_t revision_ = 1;
  uint64_t urgent_revision_ = 1;
};

}  // namespace ferry
