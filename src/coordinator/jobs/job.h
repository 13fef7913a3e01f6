#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/film/film_ledger.h"
#include "coordinator/film/tile_reports.h"
#include "coordinator/jobs/incident_log.h"
#include "coordinator/jobs/job_accounts.h"

namespace ferry {

// One acknowledged job, at the leader. Clients are shown only what etcd already has: the counts and
// the ending change here when their write has landed, and not before.
//
// A job is open or closed. An open one has a ledger of its tiles, is reviewed, and is in the plans.
// A closed one has ended, and is only its record and its keepers' packed reports, so it costs no
// time. What needs the shot or the film may be asked only of an open job.
class Job {
 public:
  // In seconds from now.
  struct Estimate {
    double start = 0;
    double end = 0;
  };

  static constexpr const char* kPrefix = "jobs/";
  static std::string record_key(uint32_t number) {
    return fmt::format("{}{:010}", kPrefix, number);
  }
  static std::string counts_key(uint32_t number) { return fmt::format("counts/{:010}", number); }

  Job(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
      const HeldScene& scene, const pb::JobRecord& record, const pb::CountsRecord& counts);

  void hear(WorkerNumber worker, const pb::JobReport& report);
  void forget_worker(WorkerNumber worker);
  // This leader has taken the job over from another.
  void note_election();

  // The plans of a job that starts at once carry its shot, if that is small.
  void offer_shot(ByteView text);

  bool is_open() const { return film_ != nullptr; }
  // Does nothing if it is open already.
  void open();
  // It has ended, and nothing is being traced or recorded for it.
  bool can_close() const;
  void close();
  void summarize_accounts() { accounts_.summarize(); }

  // Whether its reports or the workers have changed since the last audit.
  bool is_due_for_audit() const;
  // Counts the copies of a job that has ended.
  void audit();
  // By the last audit: some tile must be copied, or traced again.
  bool needs_attention() const;
  // The tiles that a worker which is leaving may still be needed for.
  size_t count_relying_on(WorkerNumber worker) const;

  // Keeps the tiles with keepers that can serve, records new counts, and ends the job when they are
  // final. `refined` is the job that its record names, while the farm has that. True if it went
  // over the tiles, which is the only part that takes time.
  bool review(const Job* refined);

  // It is unfinished, or is done and has lost tiles that must be traced again.
  bool needs_tracing() const;
  // Still to be traced for its first preview, or after that for the whole image.
  uint64_t paths_awaited() const;
  // Why it could not be traced even on an idle farm, or nothing.
  std::string obstacle() const;
  // `waiting_for` is why a job that needs tracing is not being traced.
  void set_tracing(bool tracing, std::string waiting_for);
  void set_estimate(std::optional<Estimate> estimate) { estimate_ = estimate; }
  // Of the same scene, through the same camera and pixels.
  const std::string& view() const { return view_; }
  // Before it is first traced, takes over what an earlier job learned of the view.
  void inherit_patches(const Patches& earlier) { film_->patches().inherit(earlier); }
  bool was_ever_dealt() const { return dealt_at_ != Instant{}; }
  // The first ending stands.
  void end(pb::JobRecord::Ending ending, const std::string& failure);
  // Cancels it as part of another write. Call what it returns when that has landed.
  std::function<void()> supersede(uint32_t successor, Election::Writes& writes);
  // The job that was submitted to supersede it, even after its end. Zero if the farm has none.
  uint32_t next_try() const { return next_try_; }
  void set_next_try(uint32_t number) { next_try_ = number; }
  // Throws Conflict.
  void change(const pb::JobChange& change);

  JobId id() const { return id_; }
  const pb::JobRecord& record() const { return record_; }
  const Shot& shot() const { return *shot_; }  // Bare.
  const HeldScene& scene() const { return scene_; }
  const FilmLedger& film() const { return *film_; }
  const Effort& effort() const { return accounts_.effort(); }
  Effort take_unpaid_effort() { return accounts_.take_unpaid_effort(); }
  // It has none while it has an obstacle.
  const std::optional<Estimate>& estimate() const { return estimate_; }
  bool is_tracing() const { return tracing_; }
  // Whether enough final states have been reported that every tile may have its copies.
  bool may_be_done() const { return is_open() && film_->may_be_done(); }
  bool is_missing_a_blob() const { return missing_blob_.has_value(); }
  bool has_ended() const { return record_.ending() != pb::JobRecord::NONE; }
  bool is_ending() const { return intended_.ending() != pb::JobRecord::NONE; }
  // When this leader first knew that it had.
  Instant ended_since() const { return ended_since_; }
  pb::JobInfo info(bool in_detail) const;
  pb::Explanation explain() const;

  // Adds whatever has changed for the worker since that revision.
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

 private:
  static constexpr const char* kNotYetPlaced = "it is about to be given its place";

  bool review_keepers();
  double seconds_left() const;
  bool may_record() const;
  bool is_time_to_record() const;
  void record_counts();
  void intend_ending(pb::JobRecord::Ending ending);
  void save(std::optional<std::vector<uint32_t>> counts);
  std::function<void()> add_record_to(Election::Writes& writes);
  bool is_paused() const;
  std::string reason() const;
  void notice_missing_blobs();
  std::string describe_missing_blob() const;

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  const HeldScene& scene_;
  const JobId id_;
  const BlobHold blobs_;
  std::unique_ptr<const Shot> shot_;  // Without its lights.
  std::string shot_text_;             // Whole, until a tile has a state or the job has to wait.
  std::string view_;
  JobId refined_ = 0;
  uint32_t next_try_ = 0;
  pb::JobRecord record_;
  pb::JobRecord intended_;  // The record once all the writes under way have landed.
  TileReports reports_;
  std::unique_ptr<FilmLedger> film_;
  pb::CountsRecord counts_;  // As etcd has them.
  uint64_t audited_at_ = 0;  // The membership's revision of copies.
  TileReports::Findings findings_;
  Instant ended_since_;

  bool tracing_ = false;
  bool lacks_final_states_ = false;
  std::string waiting_for_ = kNotYetPlaced;
  std::optional<Estimate> estimate_;
  JobAccounts accounts_{membership_};
  IncidentLog incidents_{context_, membership_};

  // Workers that cannot find one of the job's own blobs, and since when.
  std::map<WorkerNumber, std::pair<BlobId, Instant>> stuck_;
  std::optional<BlobId> missing_blob_;

  std::vector<WorkerNumber> dealt_to_;
  Instant dealt_at_;  // For the first time.
  uint64_t membership_revision_ = 0;
  bool unmended_ = true;
  bool unpublished_ = true;
  bool unrecorded_ = true;
  bool recording_ = false;
  Instant last_published_;
  Instant last_recorded_;
  uint64_t revision_ = 0;  // Of what every worker is told.
  Lifetime lifetime_;
};

}  // namespace ferry
