#pragma once

#include "coordinator/sequences/sequence_board.h"
#include "coordinator/stored/revocations.h"

namespace ferry {

// Workers keep only their latest copies, and a scene, a paused job or sequence, or a revocation may
// outlast any number of jobs. So every so many jobs, these are written again as they are, which has
// them copied again.
class Renewal {
 public:
  static constexpr uint32_t kPeriodInJobs = 2000;

  Renewal(LeaderContext& context, SceneLibrary& library, JobBoard& board, SequenceBoard& sequences,
          Revocations& revocations)
      : context_(context),
        library_(library),
        board_(board),
        sequences_(sequences),
        revocations_(revocations) {}

  // Call it once a tick.
  void review();

 private:
  void renew_scenes();
  void renew_scene(const std::string& id);
  void renew_jobs();
  void renew_sequences();

  LeaderContext& context_;
  SceneLibrary& library_;
  JobBoard& board_;
  SequenceBoard& sequences_;
  Revocations& revocations_;
  uint32_t period_ = context_.farm.next_job() / kPeriodInJobs;
};

}  // namespace ferry
