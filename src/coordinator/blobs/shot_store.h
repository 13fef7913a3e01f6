#pragma once

#include <set>
#include <unordered_map>

#include "coordinator/blobs/blob_copier.h"
#include "coordinator/blobs/blob_loss.h"
#include "coordinator/blobs/recorded_shots.h"

namespace ferry {

// Tracks the shots of the jobs that the farm keeps, and the images that those shots brought. Each
// is on the disks of two workers, and other workers have it only in memory while they trace its
// job. The store counts their bytes, and has lost copies replaced. Jobs that share a blob share its
// copies.
//
// A shot cannot be made again, so etcd has it too, for as long as it has the job. There are two
// exceptions: a transient job's large shot, if a client still has it, and a finished job's large
// shot whose room an unfinished job needs.
class ShotStore {
 public:
  using IsUnfinished = std::function<bool(uint32_t job)>;

  // For compressed shots. It is small, since a new leader reads them all before it answers.
  static constexpr uint64_t kRoomInEtcd = 64 * kMegabyte;

  // Whether etcd is to have the job's shot.
  static bool is_for_etcd(const pb::JobRecord& job);

  ShotStore(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
            const Election::Entries& entries = {})
      : context_(context),
        membership_(membership),
        directory_(directory),
        recorded_(context.election, entries) {}

  void add(const pb::JobRecord& job);
  void remove(const pb::JobRecord& job);

  // Throws NoRoom if the job's artist has had their share of the room in etcd.
  void check_share(const pb::JobRecord& job, const RecordedShots::Packed& packed,
                   const IsUnfinished& is_unfinished) const;
  // Writes a shot to etcd, unless it is there. Throws NoRoom if those of unfinished jobs fill it,
  // unless it is of a frame that `was_admitted` with its sequence.
  void record(const BlobId& shot, const RecordedShots::Packed& packed,
              const IsUnfinished& is_unfinished, bool was_admitted = false);
  // Gets a shot's text from etcd's copy, or else from a worker or the store.
  void read(const pb::BlobRef& shot, const std::function<void(Result<Bytes>)>& done);
  bool is_recorded(const BlobId& shot) const { return recorded_.has(shot); }
  uint64_t bytes_in_etcd(const BlobId& shot) const {
    return recorded_.has(shot) ? recorded_.all().at(shot)->size() : 0;
  }
  bool is_needed(const BlobId& id, const IsUnfinished& is_unfinished) const {
    return blobs_.contains(id) && blobs_.at(id).is_needed(is_unfinished);
  }
  // As of the last review of each of the job's blobs, but without those that have come back since.
  BlobLoss loss_of(const pb::JobRecord& job) const;
  // Whether the worker may have a blob that is lost.
  bool awaits(WorkerNumber worker) const;

  // This and the next two count the bytes of one copy.
  uint64_t bytes() const { return bytes_; }
  // The bytes that a new job would add.
  uint64_t bytes_wanted_by(const pb::JobRecord& job) const;
  // A blob is charged to the newest job that has it, which is likely to be the last to expire.
  uint64_t bytes_charged_to(uint32_t job) const;

  // Gives the job's shot to a worker ahead of its turn, if only etcd has it.
  void hasten(const pb::JobRecord& job, BlobCopier& copier);
  // Call it once a tick. It checks the copies of the next few blobs. `on_loss` is called for the
  // jobs of each that is lost, or has been found again.
  void review(
      BlobCopier& copier, const IsUnfinished& is_unfinished,
      const std::function<void(uint32_t job)>& on_loss = [](uint32_t) {});

 private:
  friend class Invariants;

  struct Blob {
    bool is_needed(const IsUnfinished& is_unfinished) const;

    uint64_t bytes = 0;
    bool is_shot = false;
    bool is_light_cache = false;              // It is made again if it is lost.
    bool is_for_the_store = false;            // All are, but transient jobs' small shots.
    std::string artist;                       // Of a shot's latest job.
    Instant next_recording = Instant::max();  // When to try, if etcd is to have it and does not.
    std::set<std::pair<uint32_t, uint32_t>> jobs;  // Their places and numbers.
    std::optional<uint32_t> payer;
  };
  // A blob that neither etcd, the store nor any worker that is up has.
  struct Loss : BlobLoss {
    Instant since;
    Instant last_hope;  // When some worker last might have had it.
  };

  void recharge(Blob& blob);
  bool needs_shared_room(const RecordedShots::Packed& packed) const;
  bool mend(const BlobId& id, const Blob& blob, bool is_needed, BlobCopier& copier);
  void record_from_a_worker(const pb::BlobRef& shot, const IsUnfinished& is_unfinished);
  void erase_unowned_records();
  bool is_at_hand(const BlobId& id) const;
  bool review_loss(const BlobId& id, const Blob& blob);

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  RecordedShots recorded_;
  bool has_erased_unowned_ = false;
  bool is_recording_ = false;
  std::map<BlobId, Blob> blobs_;
  std::map<BlobId, Loss> losses_;
  uint64_t bytes_ = 0;
  std::unordered_map<uint32_t, uint64_t> charges_;  // By job.
  BlobId reviewed_to_;
  Instant next_round_;
  Lifetime lifetime_;
};

}  // namespace ferry
