#pragma once

#include "coordinator/roster.h"

namespace ferry {

// Plans every worker's replicas from what their pilots needed. First each region gets copies in
// proportion to its visits, so that no server is swamped; then each worker fills up with what it
// visits most. A ray for a region that its worker lacks goes to any holder, not just the server.
class ReplicaPlanner {
 public:
  void hear(WorkerNumber worker, const pb::Demand& demand);
  // Whether the plan changed.
  bool review(const Roster& roster, std::span<const WorkerNumber> servers, uint64_t bytes_each,
              Instant now);
  void describe(WorkerNumber worker, pb::ScenePlan& plan) const;

 private:
  struct Want {
    WorkerNumber worker;
    uint32_t region;
    uint32_t bytes;
    double worth;  // Visits for each byte.
    bool held;
  };

  std::map<WorkerNumber, pb::Demand> demands_;
  std::map<WorkerNumber, std::vector<uint32_t>> replicas_;
  std::map<WorkerNumber, std::map<uint32_t, WorkerNumber>> detours_;
  bool stale_ = false;
  uint64_t roster_revision_ = 0;
  Instant last_review_;
};

}  // namespace ferry
