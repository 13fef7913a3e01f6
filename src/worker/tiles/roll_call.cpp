#include "worker/tiles/roll_call.h"

namespace ferry {
namespace {

constexpr Duration kTimeToGatherCalls = 50ms;
constexpr Duration kTimeToRepeatACall = 2s;

}  // namespace

bool RollCall::is_to_be_asked(WorkerNumber worker) const {
  const ClusterView& cluster = context_.cluster;
  return worker == cluster.number ||
         (cluster.live_workers.contains(worker) && !cluster.is_relieved(worker));
}

// A call fails only if its worker is down, has started again or is relieved.
void RollCall::start(std::function<void(const Attempts&)> done) {
  FERRY_ASSERT(!is_under_way());
  done_ = std::move(done);
  pb::Request request;
  request.mutable_roll_call()->set_home(context_.cluster.number);
  request.mutable_roll_call()->set_session(context_.cluster.session);
  const auto hear = [this](const pb::Response& response) {
    held_.insert(response.attempts().begin(), response.attempts().end());
    if (--awaited_ == 0) done_(std::exchange(held_, {}));
  };
  for (const auto& [number, peer] : context_.cluster.live_workers) {
    if (!is_to_be_asked(number)) continue;
    ++awaited_;
    context_.endpoint.call_in_batch(peer.address, request, kTimeToRepeatACall,
                                    std::bind_front(&RollCall::is_to_be_asked, this, number), hear);
  }
}

void RollCallAnswers::serve(const pb::RollCall& call, Endpoint::Respond respond) {
  callers_[static_cast<WorkerNumber>(call.home())] = {call.session(), std::move(respond)};
  next_answers_.start(runtime_, kTimeToGatherCalls, [this] { answer(); });
}

void RollCallAnswers::answer() {
  for_each_held_([&](const Ticket& ticket) {
    const auto caller = callers_.find(ticket.home);
    if (caller != callers_.end() && caller->second.session == ticket.session)
      caller->second.held.insert(ticket.attempt);
  });
  for (const auto& [home, caller] : std::exchange(callers_, {})) {
    pb::Response response;
    response.mutable_attempts()->Add(caller.held.begin(), caller.held.end());
    caller.respond(std::move(response));
  }
}

}  // namespace ferry
