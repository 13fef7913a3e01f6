#pragma once

#include "coordinator/jobs/admission.h"
#include "coordinator/jobs/job.h"

namespace ferry {

// What the farm owes the jobs that it has, and so what room is left for more. Nothing goes before
// its time: new jobs are refused instead. What has had its time stays too, until the farm is half
// full, and then the oldest goes first. Time is counted by the leader's steady clock, so a change
// of leader can only lengthen it.
class Retention {
 public:
  Retention(LeaderContext& context, const Membership& membership,
            const std::map<uint32_t, Job>& jobs)
      : context_(context), membership_(membership), jobs_(jobs) {}

  // For how much longer a job that has ended must be kept.
  Duration kept_for(const Job& job) const;
  // Throws NoRoom, or BadInput if the image could never fit. `arriving` are accepted, and not yet
  // on the board.
  void check_room_for(const pb::JobRecord& record, uint32_t superseded,
                      const std::map<uint32_t, pb::JobRecord>& arriving) const;
  // The jobs that should go now.
  std::vector<uint32_t> review();
  pb::RoomInfo info() const;

 private:
  JobLimits limits() const;

  LeaderContext& context_;
  const Membership& membership_;
  const std::map<uint32_t, Job>& jobs_;
};

}  // namespace ferry
