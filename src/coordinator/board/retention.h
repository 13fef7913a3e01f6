#pragma once

#include "coordinator/blobs/shot_store.h"
#include "coordinator/board/admission.h"
#include "coordinator/jobs/job.h"

namespace ferry {

// Decides how long finished jobs are kept, and so how much room is left for new ones. No image is
// deleted before its promised time: new jobs are refused instead. After that time an image stays
// until the farm is half full, and then the oldest goes first. A transient job goes at once. Time
// is measured by the leader's steady clock, so a change of leader can only lengthen it.
//
// A job takes room for its image, its shot and the images that the shot brought. The room is what
// the workers' disks have to spare, so jobs expire no matter what is filling the disks.
class Retention {
 public:
  Retention(LeaderContext& context, const Membership& membership,
            const std::map<uint32_t, Job>& jobs, const ShotStore& shots)
      : context_(context), membership_(membership), jobs_(jobs), shots_(shots) {}

  // For how much longer a job that has ended must be kept.
  Duration kept_for(const Job& job) const;
  // Throws NoRoom, or BadInput if the image could never fit. `arriving` has the jobs that are
  // accepted but not yet on the board.
  void check_room_for(const pb::JobRecord& record,
                      const std::map<uint32_t, pb::JobRecord>& arriving) const;
  // Returns the jobs that should expire now.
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
