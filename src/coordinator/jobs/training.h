#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/jobs/stage.h"

namespace ferry {

// Gets a job its light cache: it has the training shot traced as a stage, and then has the workers
// fold that stage's tiles into the cache's blob. The frame cannot begin without the blob.
//
// The blob is a pure function of the scene and the shot, so nothing here needs to outlast a fault.
// Each tile has one copy, and is traced again if that is lost. So is the whole stage, if the blob
// is lost while the frame needs it. See journal/light-cache-on-the-farm.md.
class Training {
 public:
  using OnMade = std::function<void(const pb::BlobRef& cache)>;

  // `frame` is the job's, and must last as long as this.
  Training(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
           const RecordedJob& job, const Stage& frame, OnMade on_made);

  // Whether the frame must wait for it.
  bool is_needed() const { return is_lost_ || !job_.intended().has_light_cache(); }
  bool is_traced() const { return stage_ && stage_->is_traced(); }
  bool has_begun() const { return stage_ || spent_at_ != 0; }
  bool has_tiles() const { return stage_ && stage_->film().is_started(); }
  // Whether all its tiles are there, and only the fold is left.
  bool is_folding() const { return is_needed() && paths_left() == 0; }
  // Null until it is first traced or reported, and again once the frame has no use for its tiles.
  Stage* stage() { return stage_.get(); }
  const Stage* stage() const { return stage_.get(); }
  // The share of its paths that are traced, and the number that are not.
  double progress() const;
  uint64_t paths_left() const;
  // Whether only the memory of the workers that trace the frame may have the blob.
  bool is_endangered() const;

  void hear(WorkerNumber worker, const pb::JobReport& report);
  void hear_of_frame(WorkerNumber worker, const pb::JobReport& report);
  // Notes lost tiles and a lost blob, and has the tiles folded once they are all there.
  void review();
  void set_traced(bool is_traced);
  void add_to_plan(WorkerNumber worker, uint64_t since, const std::string& shot_text,
                   pb::Plan& plan) const;
  // The worker that made the blob, or kNoWorker if that has stopped since or is not known.
  WorkerNumber maker() const;

 private:
  void begin();
  void review_tiles();
  void fold();
  void end_fold(WorkerNumber maker, uint32_t session, const pb::Response& response);

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  const RecordedJob& job_;
  const Stage& frame_;
  const OnMade on_made_;
  const Shot shot_;
  std::unique_ptr<Stage> stage_;
  uint64_t spent_at_ = 0;  // The revision that had the workers delete the last stage's tiles.
  uint64_t membership_revision_ = 0;

  bool is_folding_ = false;
  uint32_t failed_folds_ = 0;
  Instant fold_began_;
  Instant next_fold_;
  WorkerNumber maker_ = kNoWorker;
  uint32_t makers_session_ = 0;

  std::map<WorkerNumber, Instant>
      lacking_;  // The workers that cannot get the blob, and since when.
  bool is_lost_ = false;
  Lifetime lifetime_;
};

}  // namespace ferry
