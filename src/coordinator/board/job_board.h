#pragma once

#include "coordinator/board/open_jobs.h"
#include "coordinator/board/retention.h"
#include "coordinator/schedule/scheduler.h"

namespace ferry {

// Every job that the farm remembers, and which of them are being traced. A job enters only once
// etcd has it, and leaves only when `Retention` lets it.
class JobBoard {
 public:
  // `on_new_job` is called when a submitted job has come on the board, and awaits a review.
  JobBoard(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
           SceneLibrary& library, const Election::Entries& entries,
           std::function<void()> on_new_job);

  // Puts a few more of etcd's jobs on the board. Nothing else may be used until it returns true.
  bool load_some();

  // Most of these are closed.
  std::map<uint32_t, Job>& jobs() { return jobs_; }
  const std::map<uint32_t, Job*>& open_jobs() const { return open_.jobs(); }
  // Opens the job. Throws NotFound, or NotYetKnown while workers have yet to report its image.
  Job& find(uint32_t number);
  // Of a job that is recorded, or is being.
  std::optional<uint32_t> number_for(const std::string& request_key) const;

  // Whether some open job has this shot, and no copy is up of it or of an image that it names.
  bool awaits_shot(const BlobId& shot) const;

  // Throws NoRoom, or BadInput. A job takes the place of the one that it supersedes.
  void check_room(const pb::JobRecord& record) const;
  // Numbers the job and starts to record it, in one write with the end of the job that it
  // supersedes. It is on the board by the time a later write has landed. `shot` is the text of its
  // shot, if the caller has that.
  uint32_t add(pb::JobRecord record, const std::shared_ptr<const Bytes>& shot = nullptr);
  // Expires a job that has ended.
  void forget(uint32_t number);

  pb::JobInfo info(const Job& job, bool in_detail) const;
  pb::RoomInfo room() const { return retention_.info(); }

  // While `hold_new` is set, no further job starts.
  void review(bool hold_new);
  // Expires jobs, closes those that are at rest, and repairs the copies of their images and shots.
  void review_storage();
  bool is_idle() const;
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

 private:
  void put_on_board(const pb::JobRecord& record, const pb::CountsRecord& counts);
  void review_in_turn(bool traced, int64_t tiles, uint32_t& cursor);
  void expire();

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  SceneLibrary& library_;
  const std::function<void()> on_new_job_;
  std::deque<std::pair<pb::JobRecord, pb::CountsRecord>> unloaded_;
  std::map<uint32_t, Job> jobs_;
  JobList list_{context_};
  OpenJobs open_{context_, membership_, jobs_, list_};
  // The last jobs that were reviewed, of those being traced and of the others.
  uint32_t traced_cursor_ = 0;
  uint32_t untraced_cursor_ = 0;
  std::map<std::string, uint32_t> numbers_by_key_;
  std::map<uint32_t, pb::JobRecord> being_recorded_;
  ShotStore shots_{context_, membership_, directory_};
  Retention retention_{context_, membership_, jobs_, shots_};
  Instant last_expiry_;
  Scheduler scheduler_{context_, membership_, library_};
};

}  // namespace ferry
