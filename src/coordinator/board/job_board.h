#pragma once

#include "coordinator/board/open_jobs.h"
#include "coordinator/board/request_keys.h"
#include "coordinator/board/retention.h"
#include "coordinator/schedule/scheduler.h"

namespace ferry {

// Holds every job that the farm remembers, and has them scheduled, reviewed and expired. A job
// enters only once etcd has it, and leaves only when Retention allows.
class JobBoard {
 public:
  // `on_new_job` is called when a submitted job is on the board and needs its first review.
  JobBoard(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
           SceneLibrary& library, const Election::Entries& entries,
           std::function<void()> on_new_job);

  // Loads a few more of etcd's jobs. No other method may be used until this has returned true.
  bool load_some();

  // All the jobs, most of which are closed. See Job.
  std::map<uint32_t, Job>& jobs() { return jobs_; }
  const std::map<uint32_t, Job*>& open_jobs() const { return open_.jobs(); }
  // Those of them that are being traced.
  const std::map<uint32_t, Job*>& traced_jobs() const { return traced_; }
  // Opens the job and returns it. Throws NotFound, or NotYetKnown until workers have reported on
  // it, or Failure if its record is malformed.
  Job& find(uint32_t number);
  // The same, but the number may also be that of a job's pilot.
  Job& find_owner(uint32_t stage);
  // The job that renders this one's frame: itself, unless it was started again. That is known for
  // as long as the later job is kept. Throws NotYetKnown while the restart is being recorded.
  uint32_t latest(uint32_t number) const;
  // Finds the job that has the request key of `asked`, among those that are recorded or being
  // recorded, or returns null. Throws BadInput if that job is another frame than `asked`.
  const pb::JobRecord* twin_of(pb::JobRecord asked) const;
  // The same, whatever the job's frame. Both throw BadInput if a sequence has the key.
  const pb::JobRecord* record_with_key(const std::string& key) const;
  RequestKeys& keys() { return keys_; }

  // Whether the job's shot or one of its images has no live copy.
  bool has_lost_blobs(const pb::JobRecord& job) const;
  // Whether that is so of an open job with this shot.
  bool awaits_shot(const BlobId& shot) const;

  // Whether the shot or an image of this job is one that unfinished work has lost.
  bool awaits_a_blob_of(const pb::JobRecord& job) const;

  // Whether an unfinished job has brought this blob.
  bool is_in_use(const BlobId& id) const;
  // Whether this leader cannot list the store, and a job's record shows that the image was there.
  bool is_presumed_stored(const pb::BlobRef& image) const;
  // Throws BadInput if the job could never run.
  void check_size(const pb::JobRecord& record) const;
  // Throws that or NoRoom. A job can use the place in the queue of the job that it supersedes, and
  // a sequence's frame the room that its sequence is not using.
  void check_room(const pb::JobRecord& record) const;
  // Numbers the job and starts to write it to etcd, in one transaction with the cancellation of the
  // job that it supersedes. It is on the board once any later write has committed. `shot` is the
  // text of its shot, if the caller has it, and `packed` is that as etcd is to have it.
  uint32_t add(pb::JobRecord record, const std::shared_ptr<const Bytes>& shot = nullptr,
               const RecordedShots::Packed& packed = nullptr);
  // The same for a frame of a sequence. It is never refused while that has no other job.
  uint32_t add_frame(pb::JobRecord record, const std::shared_ptr<const Bytes>& shot,
                     const RecordedShots::Packed& packed);
  // Expires a job that has ended.
  void forget(uint32_t number);
  // Writes the shot to etcd. Throws NoRoom if its artist has had their share of the room there.
  void record_shot(const pb::JobRecord& record, const RecordedShots::Packed& packed);

  // Keeps the scene, shot and images of frames that are yet to be jobs, as it does those of an
  // unfinished job. Each record has its sequence's number, and a place of its own among those.
  void hold_for_later(const pb::JobRecord& needs);
  void release(const pb::JobRecord& needs);
  const auto& held_for_later() const { return for_later_; }
  SequenceRooms& rooms() { return retention_.sequences; }
  const SequenceRooms& rooms() const { return retention_.sequences; }
  // Call it when one of those has grown, so that nothing else is given that room.
  void claim_room() { retention_.claim_room(being_recorded_); }
  // This and the next are for one copy of new blobs.
  uint64_t room_for_images() const { return retention_.free_bytes(being_recorded_); }
  uint64_t room_for_scenes() const {
    return context_.disks.room_for_scenes(membership_.writable()) / membership_.wanted_copies();
  }

  // Sequences take their numbers from the same supply as jobs.
  std::function<bool(uint32_t)> is_a_sequence = [](uint32_t) { return false; };

  pb::JobInfo info(const Job& job, bool in_detail) const;
  ShotStore& shots() { return shots_; }
  pb::RoomInfo room() const { return retention_.info(); }
  // The seconds of a thread that the jobs and sequences still need.
  double backlog() const;

  // Starts a few of another kernel's unfinished jobs again. Each new job is
  // recorded in one transaction with the end of the old, and has its place in the queue, however
  // full.
  const pb::JobRecord* record_of(uint32_t number) const;
  void restart_some();
  // The traced jobs are reviewed every time. The others, and the lineup, are reviewed less often
  // the more there are, so that a deep queue takes a bounded share of the leader's time.
  void review();
  void review_all();
  // Expires jobs, closes those that are at rest, and repairs the copies of their images and shots.
  void review_storage(BlobCopier& copier);
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

 private:
  friend class Invariants;

  // A job whose records are of no use.
  struct SetAside {
    std::string why;
    JobId id = 0;  // Zero if it is not known.
  };

  void read_records(uint32_t number, const std::string& text, const Election::Entries& entries);
  uint32_t enter(pb::JobRecord record, const std::shared_ptr<const Bytes>& shot);
  void note_names(const pb::JobRecord& record);
  void put_on_board(const pb::JobRecord& record, const pb::CountsRecord& counts);
  void review_in_turn(const std::map<uint32_t, Job*>& open, bool traced, int64_t tiles,
                      uint32_t& cursor);
  bool is_unfinished(uint32_t number) const;
  void expire();
  void forget_one_set_aside();
  void look_for_awaited_scenes();
  void erase_records(uint32_t number);

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  SceneLibrary& library_;
  const std::function<void()> on_new_job_;
  std::deque<std::pair<pb::JobRecord, pb::CountsRecord>> unloaded_;
  std::map<uint32_t, Job> jobs_;
  std::map<uint32_t, SetAside> set_aside_;
  std::set<std::string> awaited_scenes_;  // For lack of which jobs were set aside.
  const Instant loaded_at_ = context_.runtime.now();
  JobList list_{context_};
  OpenJobs open_{context_, membership_, jobs_, list_};
  std::map<uint32_t, Job*> traced_;
  Instant all_reviewed_at_;
  uint64_t membership_revision_ = 0;  // Then.
  bool is_upkeep_due_ = false;
  // The last traced job and the last untraced job to be reviewed.
  uint32_t traced_cursor_ = 0;
  uint32_t untraced_cursor_ = 0;
  RequestKeys keys_;
  std::map<uint32_t, uint32_t> restarted_;  // The latest number for each earlier one.
  std::map<uint32_t, pb::JobRecord> being_recorded_;
  std::map<std::pair<uint32_t, uint32_t>, std::pair<pb::JobRecord, BlobHold>> for_later_;
  ShotStore shots_;
  Retention retention_{context_, membership_, jobs_, shots_};
  Instant last_expiry_;
  Scheduler scheduler_{context_, membership_, library_};
  Lifetime lifetime_;
};

}  // namespace ferry
