#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/blobs/blob_loss.h"
#include "coordinator/jobs/incident_log.h"
#include "coordinator/jobs/kept_image.h"
#include "coordinator/jobs/pilot.h"
#include "coordinator/jobs/training.h"

namespace ferry {

// One acknowledged job, at the leader: its record, its kept image, and while it is open its
// stages, which are its frame and perhaps a pilot and a training. The job itself decides which
// stage is traced and when new counts are recorded, and holds what the scheduler has decided for
// it.
//
// An open job is reviewed, and is in the workers' plans. A closed job has ended, and costs no time.
// Methods that need the shot or the film may be called only on an open job.
class Job : public RecordedJob {
 public:
  // In seconds from now.
  struct Estimate {
    double start = 0;
    double end = 0;
  };

  // What JobRoom has decided, for a job that needs tracing.
  struct Room {
    double share = 0;               // Of the room for jobs on each disk, or zero if it has none.
    std::string lack;               // Why it has none, if it would otherwise be traced.
    bool is_too_large = false;      // For these workers, whatever makes way. So it holds no room.
    bool yields_its_scene = false;  // That may be left to the store, for an earlier job's sake.
  };

  static std::string describe_restart(uint32_t successor);

  Job(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
      const HeldScene& scene, const pb::JobRecord& record, const pb::CountsRecord& counts);

  const KeptImage& image() const { return image_; }
  KeptImage& image() { return image_; }
  const Stage& frame() const { return *frame_; }
  // The latest stage that is being traced, or else the frame.
  const Stage& stage() const;
  // Whether its pilot is being traced as well as that.
  bool has_a_pilot_beside() const { return is_piloting() && &stage() != &pilot_->stage(); }
  // The stage of that number, for a client. Throws RefusedForNow for a pilot that is not whole.
  const Stage& stage_to_fetch(uint32_t number) const;
  const Shot& shot() const { return frame_->shot(); }
  const FilmLedger& film() const { return frame_->film(); }

  bool is_open() const { return frame_ != nullptr; }
  // Does nothing if it is open already.
  void open();
  // Whether the job has ended, and nothing is being traced or recorded for it.
  bool can_close() const;
  void close();

  void hear(WorkerNumber worker, const pb::JobReport& report);
  void hear_of_pilot(WorkerNumber worker, const pb::JobReport& report);
  void hear_of_training(WorkerNumber worker, const pb::JobReport& report);
  // `watcher` is called when the intended record has a light cache, and the frame may begin.
  void watch_light_cache(std::function<void()> watcher) { on_light_cache_ = std::move(watcher); }
  void forget_worker(WorkerNumber worker);
  // Notes that this leader has taken the job over from another.
  void note_election();
  // Lets the job's first plans carry a small shot, which saves every worker a fetch.
  void offer_shot(ByteView text);
  // Starts from the patches of an earlier job with the same view. Call it before the job is traced.
  void inherit_patches(const Patches& earlier) { frame_->film().patches().inherit(earlier); }
  // An unfinished job fails once the loss is final.
  void set_loss(BlobLoss loss);
  void doubt_pack(const std::string& key);
  // The job that was submitted to supersede this one, even after it had ended, or zero.
  uint32_t next_try() const { return next_try_; }
  void set_next_try(uint32_t number) { next_try_ = number; }

  // Replaces lost keepers, records new counts, and ends the job once they are final. `refined` is
  // the job that this one refines, or null. Returns true if it went over all the tiles, which is
  // the only costly part.
  bool review(const Job* refined);
  // No worker's plan for the job has changed after this revision.
  uint64_t plan_revision() const;
  // Adds whatever has changed for the worker since that revision.
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;
  // Whether enough final states have been reported that a stage may be over.
  bool may_be_done() const;
  // Whether some state that this leader found on the workers has yet to be recorded. Clients may
  // have been shown its count, if etcd has gone back in time since.
  bool has_arrears() const { return !has_ended() && film().has_arrears(); }
  // Has those states recorded, though they may never get a second copy.
  void accept_lone_arrears() {
    frame_->film().accept_lone_arrears();
    all_recorded_at_ = 0;
  }
  // Whether all its samples are recorded, and it will be done once the store has them.
  bool awaits_the_store() const;

  // Whether the job is unfinished, or is done but has lost tiles that must be traced again.
  bool needs_tracing() const;
  // The paths still to trace for the first preview, or after that for the whole image.
  uint64_t paths_awaited() const;
  // Those of the training, which come before any of the frame's.
  uint64_t paths_to_train() const { return training_ ? training_->paths_left() : 0; }
  bool has_training_tiles() const { return training_ && training_->has_tiles(); }
  // Rises with any work that would be kept if the job were stopped.
  double headway() const { return film().progress() + (training_ ? training_->progress() : 0); }
  bool is_tracing() const { return is_open() && stage().is_traced(); }
  // Has the job begin with a pilot, unless its frame is too small for one, or has begun. The next
  // stage is traced `beside` the pilot, or else waits for it.
  void offer_a_pilot(bool beside);
  // `waiting_for` is why a job that needs tracing is not being traced.
  void set_tracing(bool tracing, std::string waiting_for);
  // A job has no estimate while it has an obstacle.
  const std::optional<Estimate>& estimate() const { return estimate_; }
  void set_estimate(std::optional<Estimate> estimate) { estimate_ = estimate; }
  const Room& room() const { return room_; }
  void set_room(Room room) { room_ = std::move(room); }
  StallWatch& stalls() { return stalls_; }
  const JobAccounts& accounts() const { return accounts_; }
  JobAccounts& accounts() { return accounts_; }

  // The methods from here on are in job_reasons.cpp.

  // Returns why the job cannot be traced whatever its place in line, or an empty string.
  std::string obstacle() const;
  // Whether it or its scene has lost blobs, which a push or a submit would bring back.
  bool awaits_a_client() const;
  // Whether its tiles can be developed. If not, `shot` has only their number and their samples.
  bool is_readable() const { return unreadable_.empty(); }
  // Whether the farm's kernel is the job's, and so may add samples to it.
  bool is_of_this_version() const;
  // Whether it is unfinished and of another kernel, and this version could render its frame.
  bool needs_restart() const;
  // Whether it has awaited the store for a while, and the store is in trouble.
  bool is_held_up_by_the_store() const;
  // Returns why its whole image cannot be had however long one waits, or an empty string.
  std::string why_unfetchable() const;
  pb::JobInfo info(bool in_detail) const;
  // Describes its pilot as a job that is done. Throws RefusedForNow unless the pilot is whole.
  pb::JobInfo pilot_info() const;
  pb::Explanation explain() const;

 private:
  friend class Invariants;

  static constexpr const char* kNotYetPlaced = "it is about to be given its place";

  bool is_piloting() const { return pilot_ && pilot_->stage().is_traced(); }
  bool is_training() const { return training_ && training_->is_traced(); }
  Stage& traced_stage();
  bool is_past_its_pilot() const;
  void hear_of_troubles(WorkerNumber worker, const pb::JobReport& report);
  void review_early_stage(Stage& stage);
  void take_light_cache(const pb::BlobRef& cache);
  void hold_light_cache();
  void note_new_states();
  bool may_record() const;
  bool is_time_to_record() const;
  void record_counts();
  void review_stored_image(StoredImage& stored);
  std::vector<BlobId> endangered_blobs(bool goes_on) const;
  bool is_paused() const;
  bool lacks_a_blob() const;
  std::string reason() const;

  const Membership& membership_;
  const BlobDirectory& directory_;
  const BlobHold blobs_;
  BlobHold light_cache_;
  std::function<void()> on_light_cache_ = [] {};
  std::string shot_text_;   // The full shot, until a tile has a state or the job has to wait.
  std::string unreadable_;  // Why this version cannot read its record, if it cannot.
  uint32_t next_try_ = 0;
  std::unique_ptr<Stage> frame_;
  std::unique_ptr<Pilot> pilot_;
  bool waits_for_its_pilot_ = true;
  std::unique_ptr<Training> training_;  // If the shot has a light cache.
  KeptImage image_{context_, membership_, *this};
  uint64_t refined_revision_ = 0;  // That of the refined job's image, or zero if there is none.

  // Membership::copies_revision when no more counts could be recorded, or zero if some may be now.
  uint64_t all_recorded_at_ = 0;
  Instant last_recorded_;
  ClaimCheck claim_check_;

  std::string waiting_for_ = kNotYetPlaced;
  std::optional<Estimate> estimate_;
  Room room_;
  JobAccounts accounts_{membership_};
  IncidentLog incidents_{context_, membership_};
  StallWatch stalls_{context_.runtime, membership_};
  std::set<WorkerNumber> stuck_;  // Workers that cannot find one of the job's own blobs.
  BlobLoss loss_;
};

}  // namespace ferry
