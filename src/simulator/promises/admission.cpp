#include <algorithm>
#include <set>

#include "protocol/memory_budget.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

class Admission final : public Promise {
 public:
  using Promise::Promise;

  void witness(const Exchange& exchange) override {
    const pb::ApiResponse& response = exchange.response;
    if (response.has_farm()) check_queue(response.farm());
    if (exchange.order == nullptr) return;
    if (response.status() == pb::ApiResponse::BAD_INPUT ||
        (response.status() == pb::ApiResponse::FAILED && !exchange.request.has_upload())) {
      throw Violation("{} was turned away for good: {}", exchange.order->key, response.message());
    }
    truth_.sightings.note(
        Sighting::kRefusal,
        exchange.request.has_submit() && response.status() == pb::ApiResponse::REFUSED_FOR_NOW);
    if (const pb::JobInfo* job = exchange.job()) check_state(exchange, *job);
  }

  void inspect() override {
    for (const Machine& machine : truth_.farm.machines()) {
      if (!machine.running || !machine.running->worker) continue;
      const uint64_t queued = machine.running->worker->queued_ray_bytes();
      if (queued > MemoryBudget(machine.memory, machine.hardware.threads).rays)
        throw Violation("{} has {} of rays waiting", machine.name, format_size(queued));
    }
  }

 private:
  struct Ending {
    pb::JobInfo::State state;
    Time seen;
  };

  // A job that has all its samples waits only for the store, and has left the queue. If it loses
  // them it comes back, even to a full queue, but from then on it counts against every new job.
  void check_queue(const pb::FarmInfo& farm) {
    if (std::cmp_greater(farm.jobs_size(), JobLimits().jobs))
      throw Violation("{} jobs are kept, past the limit", farm.jobs_size());
    for (const pb::JobInfo& job : farm.jobs()) seen_.insert(job.job());
    // A sequence takes no place itself. Its frames do, and the list leaves them out.
    const auto is_in_the_queue = [](const pb::JobInfo& job) {
      return !has_ended(job) && !job.has_sequence();
    };
    const int64_t frames =
        truth_.scenario.has_sequences
            ? farm.room().unfinished_jobs() - std::ranges::count_if(farm.jobs(), is_in_the_queue)
            : 0;
    const auto waiting =
        frames + std::ranges::count_if(farm.jobs(), [&](const pb::JobInfo& job) {
          if (!is_in_the_queue(job)) return false;
          if (!truth_.scenario.has_store || job.least_samples() < job.samples()) return true;
          if (job.state() == pb::JobInfo::QUEUED || job.ends_in_s() > 0)
            return seen_.size() >
                   seen_at_return_.try_emplace(job.job(), seen_.size()).first->second;
          seen_at_return_.erase(job.job());
          return false;
        });
    if (waiting > truth_.scenario.max_waiting_jobs)
      throw Violation("{} jobs are waiting, past the limit", waiting);
  }

  void check_state(const Exchange& exchange, const pb::JobInfo& job) {
    const std::string& state = pb::JobInfo::State_Name(job.state());
    const bool cancelled = job.state() == pb::JobInfo::CANCELLED;
    if (job.state() == pb::JobInfo::FAILED || (cancelled && !exchange.order->is_unwanted))
      throw Violation("job {} was dropped as {}: {}", job.job(), state, job.reason());
    truth_.sightings.note(Sighting::kCancel, cancelled);

    const auto ending = endings_.find(job.job());
    if (ending == endings_.end()) {
      if (has_ended(job)) endings_[job.job()] = {job.state(), truth_.timeline.now()};
    } else if (job.state() != ending->second.state &&
               (has_ended(job) || exchange.asked > ending->second.seen)) {
      throw Violation("job {} was {}, and is now {}", job.job(),
                      pb::JobInfo::State_Name(ending->second.state), state);
    }
  }

  std::map<uint32_t, Ending> endings_;
  std::set<uint32_t> seen_;
  std::map<uint32_t, size_t> seen_at_return_;  // For each job that is back in the queue.
};

}  // namespace

std::unique_ptr<Promise> check_admission(const Truth& truth) {
  return std::make_unique<Admission>(truth);
}

}  // namespace ferry::simulator
