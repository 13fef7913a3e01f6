#pragma once

#include "coordinator/membership/membership.h"

namespace ferry {

// Notes in a job's record the elections and lost workers that affected it, for `ferry explain`. The
// notes reach etcd with the job's next counts, so they outlast the leader.
class IncidentLog {
 public:
  // A record keeps its first incidents, and names the first few workers of each.
  static constexpr int kMostIncidents = 16;
  static constexpr int kMostNames = 4;

  IncidentLog(const LeaderContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Call it for each unfinished job that a new leader finds in etcd.
  void note_election(pb::JobRecord& record) const;
  // Notes the workers that have gone down or restarted since the last review.
  void review(bool is_tracing, pb::JobRecord& record);

 private:
  void note_loss(WorkerNumber worker, pb::JobRecord& record) const;
  pb::Incident* add(pb::Incident::Kind kind, pb::JobRecord& record) const;

  const LeaderContext& context_;
  const Membership& membership_;
  uint64_t membership_revision_ = 0;
  std::vector<std::pair<WorkerNumber, uint32_t>> were_up_;  // Each with its session.
};

}  // namespace ferry
