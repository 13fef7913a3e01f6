#pragma once

#include <tbb/concurrent_queue.h>

#include "bake/task_plan.h"
#include "client/farm_client.h"

namespace ferry {

uint64_t draw_number();

// One try at some tasks of a bake. It sends each task's chunks to that task's worker as the source
// is read, and has it run once they are all there. A worker that fails is left out of the rest of
// the round, and its tasks are for the next.
class BakeRound {
 public:
  // Called from several threads, one at a time.
  struct Handlers {
    std::function<void(uint64_t bytes)> on_sent;
    std::function<void(size_t task, const std::string& part)> on_baked;
    std::function<void(uint32_t worker, const std::string& why)> on_trouble;
  };

  // `workers` has the tasks that are wanted, and who is to run each.
  BakeRound(FarmClient& farm, uint64_t bake, TaskPlan& plan,
            const std::map<size_t, uint32_t>& workers, Handlers handlers);

  // Throws BadInput if a task says that the source is at fault.
  void run();

 private:
  struct Task {
    uint32_t worker;
    std::vector<BlobId> chunks;
    uint32_t outstanding = 1;  // Chunks on their way, and one until the source has given the last.
  };
  struct Worker {
    pb::BakeWork gathered;  // Chunks that wait to fill a request.
    uint64_t gathered_bytes = 0;
    // Whose outcomes have not come, oldest first. A worker forgets an outcome that a request does
    // not ask for, so a newer task must never crowd an older one out.
    std::vector<size_t> ready;
    bool has_failed = false;
    FarmClient::Clock::time_point last_asked;
  };
  struct Delivery {
    uint32_t worker;
    pb::BakeWork work;  // With no chunks, it tells a lane to stop.
  };

  void take(size_t task, const Bytes& chunk);
  void count_down(size_t task);
  void send_chunks();
  void follow_workers();
  void ask_for_outcomes(uint32_t worker);
  void hear(uint32_t worker, const pb::BakeOutcome& outcome);
  pb::ApiRequest request_for(uint32_t worker, pb::BakeWork work) const;
  std::optional<pb::ApiResponse> ask(uint32_t worker, pb::BakeWork work);
  void guarded(const std::function<void()>& step);
  void end();

  FarmClient& farm_;
  TaskPlan& plan_;
  const Handlers handlers_;
  const uint64_t bake_;
  const uint64_t round_ = draw_number();
  tbb::concurrent_bounded_queue<Delivery> deliveries_;

  std::mutex mutex_;
  std::map<size_t, Task> tasks_;
  std::map<uint32_t, Worker> workers_;
  bool all_sent_ = false;
  std::exception_ptr error_;  // It ends the round.
};

}  // namespace ferry
