#pragma once

#include "coordinator/drain/last_copy_search.h"
#include "coordinator/recall/record_copier.h"

namespace ferry {

// Drains workers, and forgets them. A drain moves nothing itself. The membership stops counting the
// worker's copies, so the usual repairs run while the worker can still be read. The Drainer finds
// out when those repairs are complete.
//
// A worker that has long been down is forgotten, once nothing is short of a copy that it may have.
class Drainer {
 public:
  Drainer(LeaderContext& context, Membership& membership, BlobCopier& blobs,
          const RecordCopier& records, SceneLibrary& library, JobBoard& board)
      : context_(context),
        membership_(membership),
        blobs_(blobs),
        records_(records),
        library_(library),
        board_(board) {}

  // Answers once etcd has the change. Throws NotFound, Conflict or RefusedForNow.
  void change(const pb::WorkerChange& change, const Reply& reply);
  void review();
  // The regions and tiles that the worker has, and that no worker in service has.
  size_t count_last_copies_on(WorkerNumber worker) const;

 private:
  void apply(const pb::WorkerChange& change, WorkerNumber worker);
  void check_can_drain(WorkerNumber worker) const;
  std::optional<uint32_t> job_that_needs(const std::function<bool(WorkerNumber)>& goes) const;
  std::string need_for(WorkerNumber worker);
  bool hands_over_blobs(WorkerNumber worker) const;
  void forget_one_of_the_dead();

  LeaderContext& context_;
  Membership& membership_;
  BlobCopier& blobs_;
  const RecordCopier& records_;
  SceneLibrary& library_;
  JobBoard& board_;
  LastCopySearch search_{context_, membership_, blobs_, board_};
  uint64_t membership_revision_ = 0;
  Instant last_review_;
  WorkerNumber last_considered_ = 0;  // For being forgotten.
};

}  // namespace ferry
