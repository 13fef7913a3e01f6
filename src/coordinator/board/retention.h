#pragma once

#include "coordinator/blobs/shot_store.h"
#include "coordinator/board/admission.h"
#include "coordinator/jobs/job.h"

namespace ferry {

// What the farm owes the jobs that it has, and so what room is left for more. Nothing goes before
// its time: new jobs are refused instead. What has had its time stays too, until the farm is half
// full, and then the oldest goes first. Time is counted by the leader's steady clock, so a change
// of leader can only lengthen it. A transient job does not stay beyond its time.
//
// A job takes room for its image, and for its shot and the images that the shot brought. The room
// is what the workers' disks have to spare, so jobs expire whatever it is that fills the disks.
class Retention {
 public:
  Retention(LeaderContext& context, const Membership& membership,
            const std::map<uint32_t, Job>& jobs, const ShotStore& shots)
      : context_(context), membership_(membership), jobs_(jobs), shots_(shots) {}

  // For how much longer a job that has ended must be kept.
  Duration kept_for(const Job& job) const;
  // Throws NoRoom, or BadInput if the image could never fit. `arriving` are accepted, and not yet
  // on the board.
  void check_room_for(const pb::JobRecord& record,
                      const std::map<uint32_t, pb::JobRecord>& arriving) const;
  // The jobs that should go now.
  std::vector<uint32_t> review();
  pb::RoomInfo info() const;

 private:
  JobLimits limits() const;
  std::optional<uint64_t> spare_room() const;
  uint64_t bytes_of(const Job& job) const;
  void give_up_strays_if_full();

  LeaderContext& context_;
  const Membership& membership_;
  const std::map<uint32_t, Job>& jobs_;
  const ShotStore& shots_;
  Instant last_room_ = context_.runtime.now();  // When the disks were last not full.
};

}  // namespace ferry
