#pragma once

#include "coordinator/blobs/blob_rescue.h"
#include "coordinator/board/job_board.h"

namespace ferry {

// Drains workers, and forgets them. A drain moves nothing itself. The membership stops counting the
// worker's copies, so the usual repairs run while the worker can still be read. The Drainer finds
// out when those repairs are complete.
class Drainer {
 public:
  Drainer(LeaderContext& context, Membership& membership, BlobDirectory& directory,
          const BlobRescue& rescue, SceneLibrary& library, JobBoard& board)
      : context_(context),
        membership_(membership),
        directory_(directory),
        rescue_(rescue),
        library_(library),
        board_(board) {}

  // Answers once etcd has the change. Throws NotFound, Conflict or RefusedForNow.
  void change(const pb::WorkerChange& change, const Reply& reply);
  void review();

 private:
  void apply(const pb::WorkerChange& change, WorkerNumber worker);
  void check_can_drain(WorkerNumber worker) const;
  std::string need_for(WorkerNumber worker);
  void count_blobs();
  void copy(const BlobId& id);

  LeaderContext& context_;
  Membership& membership_;
  BlobDirectory& directory_;
  const BlobRescue& rescue_;
  SceneLibrary& library_;
  JobBoard& board_;
  uint64_t membership_revision_ = 0;
  uint64_t offers_withdrawn_at_ = 0;  // The membership's revision then.
  Instant last_review_;
  Instant next_count_;
  Instant last_without_blobs_;  // When a count last found none, or none had been made.
  // The count for a worker that was already leaving when the last count began.
  struct Count {
    uint32_t session;
    std::optional<size_t> blobs;  // The blobs that rely on it, once a count has ended.
  };
  std::map<WorkerNumber, std::shared_ptr<Count>> counts_;
  Lifetime lifetime_;
};

}  // namespace ferry
