#pragma once

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// Brings a blob to its wanted holders when no plan does that: a job's shot or image, a blob of a
// scene whose index is lost, or one whose only copy is where no worker can fetch it.
//
// The new holder fetches it from a worker that is up, or from the store. Otherwise the leader
// carries it: from an archive, or from an outcast, which is a worker that runs but has long been
// down. It carries one blob at a time from each, which keeps its loop free for heartbeats. Small
// blobs of an archive go several at a time.
class BlobCopier {
 public:
  // Reads a blob from a holder that is no worker, and never leaves, as etcd is for shots.
  using Archive = std::function<void(std::function<void(Result<Bytes>)>)>;

  BlobCopier(LeaderContext& context, const Membership& membership, BlobDirectory& directory)
      : context_(context), membership_(membership), directory_(directory) {}

  // Has one more copy made, if one is wanted and can be made.
  // Returns false if too many are under way, so that it is worth calling again in the next tick.
  bool mend(const pb::BlobRef& blob, Need need, const Archive& archive = nullptr);

  // Call it once a tick. It mends the needed blobs of leaving workers and outcasts. Strays count as
  // needed if they may be those of a scene of another version.
  void review(bool strays_are_needed);
  // How many needed blobs a departing worker has that would be short of copies without it. It
  // returns nothing until they have been counted.
  std::optional<size_t> count_relying_on(WorkerNumber worker) const;
  // Returns those of them that the store is believed to have, but has not been seen to have since.
  std::vector<BlobId> take_unseen() { return std::exchange(unseen_, {}); }

 private:
  struct Transfer {
    explicit Transfer(DiskLedger& disks) : room(disks) {}

    WorkerNumber to = kNoWorker;
    DiskLedger::Promise room;
  };
  struct Count {
    uint64_t departure;  // As in Member.
    std::optional<size_t> blobs;
  };
  struct Round;

  WorkerNumber outcast_with(const BlobId& id) const;
  void carry(const pb::BlobRef& blob, WorkerNumber from, WorkerNumber to, const TransferDone& done);
  void restore(const pb::BlobRef& blob, const Archive& archive, WorkerNumber to,
               const TransferDone& done);
  bool relies_on(WorkerNumber worker, const BlobId& id, bool strays_are_needed) const;
  void visit(Round& round, const BlobId& id, std::span<const BlobTable::Copy> copies) const;
  void finish(Round& round);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  std::map<BlobId, Transfer> transfers_;  // Until the new holder has had time to report.
  size_t fetches_ = 0;                    // Under way.
  std::set<WorkerNumber> carrying_from_;  // kNoWorker stands for an archive.

  std::vector<WorkerNumber> outcasts_;
  std::map<WorkerNumber, std::shared_ptr<Count>> counts_;  // For each departing worker.
  std::vector<pb::BlobRef> unmended_;                      // Some of what the last round found.
  std::vector<BlobId> unseen_;
  uint64_t offers_withdrawn_at_ = 0;  // The membership's revision then.
  Instant next_round_;
  Instant last_without_blobs_;  // When no blob last relied on a leaving worker.
  Lifetime lifetime_;
};

}  // namespace ferry
