#pragma once

#include "coordinator/board/job_board.h"
#include "coordinator/common/reply.h"

namespace ferry {

// Serves long polls of a job. A client hears of new counts, or of the job's end, as soon as etcd
// has them, and so asks no more often than they change.
class JobWatcher {
 public:
  // A request waits this long at most, which is less than a client waits before it tries elsewhere.
  static constexpr Duration kMostWait = 400ms;

  using Describe = std::function<pb::ApiResponse(uint32_t job)>;
  using Tag = std::function<uint32_t(uint32_t job)>;

  JobWatcher(LeaderContext& context, Tag tag, Describe describe)
      : context_(context), tag_(std::move(tag)), describe_(std::move(describe)) {}

  // A hash of the job's recorded counts, its ending, and whether it has had a pilot. It is the same
  // under any leader.
  static uint32_t etag_of(const Job& job);

  // Answers when the job's etag differs from the request's. Call it after a linearizable read.
  void watch(const pb::WatchRequest& request, const Reply& reply);

 private:
  struct Watch {
    pb::WatchRequest request;
    Reply reply;
    bool is_answered = false;
  };

  void review(const std::shared_ptr<Watch>& watch, bool is_due);

  LeaderContext& context_;
  const Tag tag_;
  const Describe describe_;
  Lifetime lifetime_;
};

}  // namespace ferry
