#pragma once

#include <deque>

#include "bake/bake_task.h"
#include "worker/bake/bake_cache.h"
#include "worker/jobs/memory_broker.h"

namespace ferry {

// Stores the chunks of source files that clients send, and runs their bake tasks, which write blobs
// to this worker's disk. A task borrows its memory from the scenes, and can run while a frame is
// traced. A chunk is deleted once its task has run, its round has ended or timed out, or the worker
// has restarted.
class BakeService {
 public:
  BakeService(const WorkerContext& context, Disk& disk, MemoryBroker& broker);

  void serve(pb::BakeWork work, const Endpoint::Respond& respond);
  BakeCache& receipts() { return receipts_; }

 private:
  using Name = std::pair<uint64_t, uint32_t>;  // A round, and a task's number in it.
  struct Order {
    Name name;
    BakeTask task;
    std::vector<BlobId> chunks;
  };
  struct Round {
    Instant last_heard;
    // By task number. An outcome is empty until its task has run.
    std::map<uint32_t, std::optional<pb::BakeOutcome>> outcomes;
  };

  void store(pb::BakeWork work, const Endpoint::Respond& respond);
  pb::Response take_orders(const pb::BakeWork& work, Round& round);
  uint64_t bytes_held() const;
  void start_waiting();
  pb::BakeOutcome run(const Order& order);
  void finish(const Name& name, pb::BakeOutcome outcome);
  void review();
  void remove_stray_chunks();

  const WorkerContext& context_;
  Disk& disk_;
  MemoryBroker& broker_;
  BakeCache receipts_;
  std::map<uint64_t, Round> rounds_;
  std::deque<Order> waiting_;
  uint32_t running_ = 0;
  uint64_t bytes_in_hand_ = 0;
  bool has_strays_ = false;
  Lifetime lifetime_;
};

}  // namespace ferry
