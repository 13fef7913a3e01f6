#pragma once

#include <set>

#include "protocol/wire/ray_batch.h"
#include "worker/common/context.h"

namespace ferry {

// A home cannot tell from silence whether its rays are lost, or only wait for a thread, a page or a
// slow link. So it calls the roll: it asks every worker for which of its attempts that worker has
// rays. The calls travel with the rays, and are as late as those are. So a roll call takes as long
// as the farm needs, and ends only once a dead or frozen worker has been taken out.
//
// A worker that has been relieved is not asked, since its rays are better traced again elsewhere.
class RollCall {
 public:
  using Attempts = std::set<uint32_t>;

  explicit RollCall(const WorkerContext& context) : context_(context) {}

  bool is_under_way() const { return awaited_ > 0; }
  // `done` gets the numbers of this home's attempts that somebody has rays of.
  void start(std::function<void(const Attempts&)> done);

 private:
  bool is_to_be_asked(WorkerNumber worker) const;

  const WorkerContext& context_;
  size_t awaited_ = 0;
  Attempts held_;
  std::function<void(const Attempts&)> done_;
};

// Answers other homes' roll calls. After a loss they all call at once, so it gathers their calls,
// and looks through its rays once for them all.
class RollCallAnswers {
 public:
  using Visit = std::function<void(const Ticket&)>;

  // `for_each_held` visits the ticket of every ray that waits here, or is being traced.
  RollCallAnswers(Runtime& runtime, std::function<void(const Visit&)> for_each_held)
      : runtime_(runtime), for_each_held_(std::move(for_each_held)) {}

  void serve(const pb::RollCall& call, Endpoint::Respond respond);

 private:
  struct Caller {
    uint32_t session = 0;
    Endpoint::Respond respond;
    RollCall::Attempts held;
  };

  void answer();

  Runtime& runtime_;
  std::function<void(const Visit&)> for_each_held_;
  std::map<WorkerNumber, Caller> callers_;  // Each home's latest call.
  CoalescingTimer next_answers_;
};

}  // namespace ferry
