#pragma once

#include "coordinator/jobs/recorded_job.h"
#include "coordinator/jobs/stall_watch.h"
#include "shading/shot/shot.h"

namespace ferry {

// One film of an open job, and the workers' plans for that film. A stage chooses the keepers of its
// tiles, and tells each worker what to trace, copy and delete. It writes nothing to etcd, and does
// not decide when it is traced, so any leader can build it again from the workers' reports.
class Stage {
 public:
  // `shot` is a bare shot, which has no lights. `counts` are those that have been recorded.
  Stage(LeaderContext& context, const Membership& membership, const RecordedJob& job, JobId id,
        Shot shot, std::vector<uint32_t> counts);

  JobId id() const { return id_; }
  const Shot& shot() const { return shot_; }
  // Identifies the scene, camera and crop. Stages with the same view send their rays to the same
  // places.
  const std::string& view() const { return view_; }
  const FilmLedger& film() const { return film_; }
  FilmLedger& film() { return film_; }
  bool is_traced() const { return is_traced_; }
  void set_traced(bool is_traced);
  bool was_ever_dealt() const { return dealt_at_ != Instant{}; }
  // Estimates the time left from the pace so far.
  double seconds_left() const;
  // Whether some tile was last seen with no final state, on any worker or in the store.
  bool lacks_final_states() const { return lacks_final_states_; }

  // Takes what a report says besides its states.
  void hear(WorkerNumber worker, const pb::JobReport& report);
  // Call it when the film has other states, or when the film that it refines has.
  void note_new_states() { unpublished_ = true; }
  void set_recorded(std::vector<uint32_t> counts);
  void set_endangered(std::vector<BlobId> blobs);
  // Has the next review look for keepers to replace.
  void mend_soon() { next_mending_ = {}; }

  // Deals the tiles, and replaces lost keepers. `share` is the job's share of the disks' room.
  // Returns true if the membership or the keepers have changed.
  bool review_keepers(const StallWatch& stalls, double share);
  bool is_due_to_publish() const;
  // Brings the workers' plans up to date. `refined` is the stage whose states this one inherits, or
  // null. Until the leader `has_all_reports`, tiles that seem lost may not be.
  void publish(const Stage* refined, bool is_urgent, bool has_all_reports);
  // The last revision that changed any worker's plan for it, if it is not being traced.
  uint64_t last_revision() const { return max(revision_, published_revision_); }
  // Adds whatever has changed for the worker since that revision, and returns it, or null.
  // `shot_text` may be empty.
  pb::JobPlan* add_to_plan(WorkerNumber worker, uint64_t since, const std::string& shot_text,
                           pb::Plan& plan) const;

 private:
  bool review_deal();

  LeaderContext& context_;
  const Membership& membership_;
  const RecordedJob& job_;
  const JobId id_;
  const Shot shot_;
  const std::string view_;
  FilmLedger film_;
  bool is_traced_ = false;
  bool lacks_final_states_ = false;

  std::vector<WorkerNumber> dealt_to_;
  std::set<WorkerNumber> left_out_;  // They lacked the speed for its tiles at the last dealing.
  Instant dealt_at_;                 // When its tiles were first dealt.
  uint64_t membership_revision_ = 0;
  Instant next_mending_;  // It is Instant::max() while no keeper needs to be replaced.

  JobId refined_ = 0;
  std::vector<BlobId> endangered_;  // As in JobPlan.
  bool unpublished_ = true;
  Instant last_published_;
  uint64_t published_revision_ = 0;
  uint64_t revision_ = 0;  // When the part of the plan that all workers get last changed.
};

}  // namespace ferry
