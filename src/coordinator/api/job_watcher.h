#pragma once

#include "coordinator/board/job_board.h"
#include "coordinator/common/reply.h"

namespace ferry {

// Long polling of a job: a client hears of new counts, or of the job's end, the moment that etcd
// has them, and asks no more often than they change.
class JobWatcher {
 public:
  // The longest that a request waits. It is less than a client waits before it suspects the leader.
  static constexpr Duration kMostWait = 400ms;

  using Describe = std::function<pb::ApiResponse(uint32_t job)>;

  JobWatcher(LeaderContext& context, JobBoard& board, Describe describe)
      : context_(context), board_(board), describe_(std::move(describe)) {}

  // Changes whenever the job's recorded counts or its ending do. It is the same under any leader.
  static uint32_t etag_of(const Job& job);

  // To be asked only after a linearizable read. Whatever the leader learns later is newer still.
  void watch(const pb::WatchRequest& request, const Reply& reply);

 private:
  struct Watch {
    pb::WatchRequest request;
    Reply reply;
    bool is_answered = false;
  };

  void review(const std::shared_ptr<Watch>& watch, bool is_due);

  LeaderContext& context_;
  JobBoard& board_;
  const Describe describe_;
  Lifetime lifetime_;
};

}  // namespace ferry
