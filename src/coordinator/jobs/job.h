#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/blobs/blob_loss.h"
#include "coordinator/film/film_ledger.h"
#include "coordinator/film/tile_reports.h"
#include "coordinator/jobs/incident_log.h"
#include "coordinator/jobs/job_accounts.h"
#include "coordinator/jobs/stall_watch.h"
#include "shading/shot/shot.h"

namespace ferry {

inline bool has_all_samples(const pb::JobRecord& job) {
  return job.least_samples() == job.samples();
}

// One acknowledged job, at the leader. Clients are shown only what etcd already has: the counts and
// the ending change here when their write has committed, and not before.
//
// A job is open or closed. An open job has a FilmLedger, is reviewed, and is in the workers' plans.
// A closed job has ended, and is only its record and its keepers' packed reports, so it costs no
// time. Methods that need the shot or the film may be called only on an open job.
class Job {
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

  // What a job that has ended may need to be opened for, the most pressing first.
  enum class Errand : uint8_t {
    kHandover,  // Some tile is only on workers that are leaving.
    kRepair,    // Some tile is short of copies.
    kRetrace,   // Some tile of a finished image has none.
    kUpkeep,    // The store lacks the image, or there are copies to spare.
  };

  static constexpr const char* kPrefix = "jobs/";
  static std::string record_key(uint32_t number) {
    return fmt::format("{}{:010}", kPrefix, number);
  }
  static uint32_t number_in_key(std::string_view key) {
    return number_in<uint32_t>(key.substr(std::string_view(kPrefix).size()));
  }
  static std::string describe_restart(uint32_t successor);
  static std::string counts_key(uint32_t number) { return fmt::format("counts/{:010}", number); }

  Job(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
      const HeldScene& scene, const pb::JobRecord& record, const pb::CountsRecord& counts);

  void hear(WorkerNumber worker, const pb::JobReport& report);
  void forget_worker(WorkerNumber worker);
  // Notes that this leader has taken the job over from another.
  void note_election();

  // Lets the job's first plans carry a small shot, which saves every worker a fetch.
  void offer_shot(ByteView text);

  bool is_open() const { return film_ != nullptr; }
  // Does nothing if it is open already.
  void open();
  // Whether the job has ended, and nothing is being traced or recorded for it.
  bool can_close() const;
  void close();
  void summarize_accounts() { accounts_.summarize(); }

  // Whether its reports or the workers have changed since the last audit.
  bool is_due_for_audit() const;
  // Counts the copies of a job that has ended.
  void audit();
  // The most pressing of those that the last audit found.
  std::optional<Errand> errand() const;
  // Whether it has ended, and an audit has just found every tile on a worker that is up.
  bool is_at_hand() const {
    return audited_at_ == membership_.copies_revision() && !findings_.has_lost_tiles;
  }
  // Counts the tiles for which a worker that is leaving, or down, may still be needed.
  size_t count_relying_on(WorkerNumber worker) const;
  // Whether a drain waits for a tile that will not be traced again, and that only a failing disk
  // may have. Such a job expires as soon as it may, or that drain might never end.
  bool holds_up_a_drain() const;

  // Whether the store is to have its finished image, and whether it has.
  bool is_for_the_store() const;
  bool is_stored() const;
  bool is_safe_in_the_store() const { return is_stored() && !context_.store.is_out_of_reach; }
  size_t count_unstored_tiles() const;
  void add_pack(const std::string& key);
  void doubt_pack(const std::string& key);
  // Whether all its samples are recorded, and it will be done once the store has them.
  bool awaits_the_store() const;
  // Whether it has done so for a while, and the store is in trouble.
  bool is_held_up_by_the_store() const;
  // Whether workers have some of its tiles.
  bool is_on_disks() const { return !reports_.empty(); }
  // Forgets the workers' copies of a closed job's tiles, which they have been told to delete. Their
  // reports may be older than that, and are ignored until the eviction ends.
  void evict();
  // Ends its eviction if the store no longer has the whole image, and returns true if so.
  bool returns_to_the_workers();

  // Replaces lost keepers, records new counts, and ends the job once they are final. `refined` is
  // the job that this one refines, or null. Returns true if it went over all the tiles, which is
  // the only costly part.
  bool review(const Job* refined);

  // Whether the job is unfinished, or is done but has lost tiles that must be traced again.
  bool needs_tracing() const;
  // The paths still to trace for the first preview, or after that for the whole image.
  uint64_t paths_awaited() const;
  // Returns why the job cannot be traced whatever its place in line, or an empty string.
  std::string obstacle() const;
  // Whether it or its scene has lost blobs, which a push or a submit would bring back.
  bool awaits_a_client() const {
    return (scene_.is_readable() && scene_.is_missing_blobs()) || lacks_a_blob();
  }
  // Whether the farm's kernel is the job's, and so may add samples to it.
  bool is_of_this_version() const;
  // Whether its tiles can be developed. If not, `shot` has only their number and their samples.
  bool is_readable() const { return unreadable_.empty(); }
  // Returns why its whole image cannot be had however long one waits, or an empty string.
  std::string why_unfetchable() const;
  // An unfinished job fails once the loss is final.
  void set_loss(BlobLoss loss);
  // `waiting_for` is why a job that needs tracing is not being traced.
  void set_tracing(bool tracing, std::string waiting_for);
  void set_estimate(std::optional<Estimate> estimate) { estimate_ = estimate; }
  // Identifies the scene, camera and crop. Jobs with the same view send their rays to the same
  // places.
  const std::string& view() const { return view_; }
  // Starts from the patches of an earlier job with the same view. Call it before the job is traced.
  void inherit_patches(const Patches& earlier) { film_->patches().inherit(earlier); }
  bool was_ever_dealt() const { return dealt_at_ != Instant{}; }
  // Does nothing if the job is already ending.
  void end(pb::JobRecord::Ending ending, const std::string& failure, bool is_bad_input = false);
  // A job that has all its samples is not cancelled by the next try, though the store lacks them.
  bool can_be_superseded() const { return !is_ending() && !has_all_samples(intended_); }
  // Adds this job's cancellation to `writes`. Call the returned function once they have committed.
  std::function<void()> supersede(uint32_t successor, Election::Writes& writes);
  // The same, for a job that is started again as `successor`.
  std::function<void()> restart_as(uint32_t successor, Election::Writes& writes);
  // Whether it is unfinished and of another kernel, and this version could render its frame.
  bool needs_restart() const;
  // The job that was submitted to supersede this one, even after it had ended, or zero.
  uint32_t next_try() const { return next_try_; }
  void set_next_try(uint32_t number) { next_try_ = number; }
  // Pauses, resumes or reprioritises the job. Throws Conflict if the change's version is stale.
  void change(const pb::JobChange& change);
  // Writes its record again, unless it is ending.
  void restate();

  JobId id() const { return id_; }
  uint32_t place() const { return place_of(record_); }
  const pb::JobRecord& record() const { return record_; }
  // With the changes that have yet to commit.
  const pb::JobRecord& intended() const { return intended_; }
  const Shot& shot() const { return *shot_; }  // The bare shot, which has no lights.
  const HeldScene& scene() const { return scene_; }
  const FilmLedger& film() const { return *film_; }
  const Room& room() const { return room_; }
  void set_room(Room room) { room_ = std::move(room); }
  StallWatch& stalls() { return stalls_; }
  const Effort& effort() const { return accounts_.effort(); }
  Effort take_unpaid_effort() { return accounts_.take_unpaid_effort(); }
  // A job has no estimate while it has an obstacle.
  const std::optional<Estimate>& estimate() const { return estimate_; }
  bool is_tracing() const { return tracing_; }
  // Whether enough final states have been reported that every tile may have its copies.
  bool may_be_done() const { return is_open() && film_->may_be_done(); }
  // Whether some state that this leader found on the workers has yet to be recorded. Clients may
  // have been shown its count, if etcd has gone back in time since.
  bool has_arrears() const { return !has_ended() && film_->has_arrears(); }
  bool has_ended() const { return record_.ending() != pb::JobRecord::NONE; }
  bool is_ending() const { return intended_.ending() != pb::JobRecord::NONE; }
  // When this leader first knew that the job had ended.
  Instant ended_since() const { return ended_since_; }
  pb::JobInfo info(bool in_detail) const;
  pb::Explanation explain() const;

  // Adds whatever has changed for the worker since that revision.
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

 private:
  static constexpr const char* kNotYetPlaced = "it is about to be given its place";

  bool has_all_reports() const { return membership_.all_have_reported_on(record_.number()); }
  bool may_repair() const { return !membership_.holds_up_repair_of(record_.number(), sound_at_); }
  bool may_copy_tiles() const { return may_repair() || membership_.has_notices(); }
  bool has_lost_tiles() const;
  // A worker that may have some is awaited for so long.
  bool has_lost_tiles_for_good(Duration patience) const;
  bool may_have_its_image() const {
    return has_all_samples(record_) && !has_lost_tiles_for_good(kRecoveryTime);
  }
  bool store_may_have_more() const;
  bool awaits_its_listing() const;
  void review_stored_image();
  bool may_have_more(WorkerNumber worker) const;
  bool review_keepers();
  double seconds_left() const;
  bool may_record() const;
  bool is_time_to_record() const;
  void record_counts();
  void intend_ending(pb::JobRecord::Ending ending);
  void save(std::optional<std::vector<uint32_t>> counts);
  std::function<void()> add_record_to(Election::Writes& writes);
  bool is_paused() const;
  bool lacks_a_blob() const;
  std::string reason() const;
  void describe_copies(pb::JobInfo& info) const;
  void list_endangered_blobs(bool goes_on);
  bool may_bring_tiles_back(WorkerNumber worker) const;

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  const HeldScene& scene_;
  const JobId id_;
  const BlobHold blobs_;
  std::unique_ptr<const Shot> shot_;
  std::string shot_text_;  // The full shot, until a tile has a state or the job has to wait.
  std::string view_;
  std::string unreadable_;  // Why this version cannot read its record, if it cannot.
  JobId refined_ = 0;
  uint64_t states_revision_ = 1;  // Rises whenever a worker reports other states of its tiles.
  uint64_t refined_states_revision_ = 0;  // That of the refined job, or zero if there is none.
  uint32_t next_try_ = 0;
  pb::JobRecord record_;
  pb::JobRecord intended_;  // What `record_` will be once the writes under way have committed.
  TileReports reports_;
  std::unique_ptr<FilmLedger> film_;
  std::unique_ptr<StoredImage> image_;  // While it is open, if it is for the store.
  ClaimCheck claim_check_;
  bool is_evicted_ = false;
  pb::CountsRecord counts_;                          // The counts as etcd has them.
  std::optional<pb::CountsRecord> intended_counts_;  // While they are being written.
  uint64_t audited_at_ = 0;           // Membership::copies_revision at the last audit.
  uint64_t sound_at_ = 0;             // And at the last that found nothing to repair.
  bool audited_all_reports_ = false;  // If not, the tiles that it missed may not be lost.
  TileReports::Findings findings_;
  mutable std::optional<uint32_t> copies_;  // As last counted, by an audit or for a client.
  mutable uint64_t counted_at_ = 0;         // As `audited_at_`, for that count.
  std::vector<WorkerNumber> stand_ins_;     // See FilmLedger::settle_keepers.
  Instant ended_since_;

  bool tracing_ = false;
  bool lacks_final_states_ = false;
  std::string waiting_for_ = kNotYetPlaced;
  std::optional<Estimate> estimate_;
  Room room_;
  JobAccounts accounts_{membership_};
  IncidentLog incidents_{context_, membership_};
  StallWatch stalls_{context_.runtime, membership_};

  std::set<WorkerNumber> stuck_;  // Workers that cannot find one of the job's own blobs.
  BlobLoss loss_;
  std::vector<BlobId> endangered_;  // As in JobPlan.

  std::vector<WorkerNumber> dealt_to_;
  std::set<WorkerNumber> left_out_;  // They lacked the speed for its tiles at the last dealing.
  Instant dealt_at_;                 // When its tiles were first dealt.
  uint64_t membership_revision_ = 0;
  Instant next_mending_;  // It is Instant::max() while no keeper needs to be replaced.
  bool unpublished_ = true;
  bool unrecorded_ = true;
  Instant last_published_;
  Instant last_recorded_;
  uint64_t revision_ = 0;  // When the part of the plan that all workers get last changed.
  Lifetime lifetime_;
};

}  // namespace ferry
