#pragma once

#include <tbb/concurrent_queue.h>

#include "client/bake/round_messages.h"
#include "client/farm_client.h"

namespace ferry {

uint64_t draw_number();

// One process's part in one round of a bake. It sends each chunk to its task's worker, and has a
// task run once its chunks are all there. A worker that fails is left out of the rest of the round,
// and its tasks wait for the next round.
class BakeRound {
 public:
  // The least memory that a round needs for the chunks in flight.
  static constexpr uint64_t kLeastMemory = 12 * kMegabyte;

  // Called from several threads, one at a time.
  struct Handlers {
    std::function<void(uint64_t bytes)> on_sent;
    std::function<void(size_t task, const std::string& part)> on_baked;
    std::function<void(uint32_t worker, const std::string& why)> on_trouble;
  };
  // What all the rounds of one bake have in common.
  struct Context {
    FarmClient& farm;
    const TaskPlan& plan;
    uint64_t bake;
    uint64_t memory;  // With more, it keeps more requests in flight.
    Handlers handlers;
  };

  BakeRound(const Context& context, uint64_t round, const Dealt& workers);

  // Calls `feed`, and waits for the outcome of each task that it orders. Throws BadInput if a task
  // says that the source is at fault. Only one process may run a round.
  void run(const std::function<void()>& feed);
  // A process that only sends chunks, for a round that another runs, calls this in place of `run`.
  Delivered deliver(const std::function<void()>& feed);

  // These two are for the feed, on any threads. `delivered` are chunks that have been sent already.
  void take(size_t task, const Bytes& chunk);
  void order(size_t task, std::span<const BlobId> delivered = {});

 private:
  struct Task {
    uint32_t worker;
    std::vector<BlobId> chunks;
    uint32_t outstanding = 1;  // Chunks on their way, and one until it is ordered.
  };
  struct Worker {
    pb::BakeWork gathered;  // Chunks that wait to fill a request.
    uint64_t gathered_bytes = 0;
    // The tasks whose outcomes have not come, oldest first. A worker forgets an outcome that a
    // request does not ask for, so a newer task must never crowd an older one out.
    std::vector<size_t> ready;
    bool has_failed = false;
    std::optional<FarmClient::Clock::time_point> held_up_since;
    FarmClient::Clock::time_point last_asked;
  };
  struct Delivery {
    uint32_t worker;
    pb::BakeWork work;  // With no chunks, it tells a lane to stop.
  };

  void send_all(const std::function<void()>& feed);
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
  const TaskPlan& plan_;
  const Handlers handlers_;
  const uint64_t bake_;
  const uint64_t round_;
  const size_t lanes_;
  tbb::concurrent_bounded_queue<Delivery> deliveries_;

  std::mutex mutex_;
  std::map<size_t, Task> tasks_;
  std::map<uint32_t, Worker> workers_;
  bool all_sent_ = false;
  std::exception_ptr error_;  // It ends the round.
};

}  // namespace ferry
