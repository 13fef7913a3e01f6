#pragma once

#include <atomic>
#include <deque>

#include "bake/bake_task.h"
#include "worker/bake/bake_cache.h"
#include "worker/bake/summary_shard.h"
#include "worker/jobs/memory_broker.h"

namespace ferry {

// Stores the chunks of source files that clients send, and runs their bake tasks, which write blobs
// to this worker's disk. A task borrows its memory from the scenes, and can run while a frame is
// traced. A chunk is deleted once its task has run, its round has ended or timed out, or the worker
// has restarted. A task is stopped if its round is over. One that holds a compute thread when a
// frame comes is stopped too, and begins again beside the frame.
class BakeService {
 public:
  BakeService(const WorkerContext& context, Disk& disk, MemoryBroker& broker);

  // The payer is charged for the chunks, and for the blobs that the orders make.
  void serve(pb::BakeWork work, const Endpoint::Respond& respond, const Payer& payer = {});
  // Chunks and the blobs that are made of them must leave this many bytes of the disk free.
  void set_reserve(uint64_t bytes) { reserve_ = max(bytes, kDiskReserve); }
  BakeCache& receipts() { return receipts_; }
  uint64_t cached_bytes() const { return receipts_.bytes() + summaries_.bytes(); }

 private:
  using Name = std::pair<uint64_t, uint32_t>;  // A round, and a task's number in it.
  struct Order {
    Name name;
    BakeTask task;
    std::vector<BlobId> chunks;
    BlobId receipt;  // The key that it is left under.
    Payer payer;
    std::optional<Instant> lacks_memory_since;
  };
  struct Running {
    Order order;
    Instant began;
    bool holds_compute_thread = false;
    std::atomic<bool> must_stop = false;
  };
  struct Round {
    Instant last_heard;
    // By task number. An outcome is empty until its task has run.
    std::map<uint32_t, std::optional<pb::BakeOutcome>> outcomes;
  };

  void store(pb::BakeWork work, const Payer& payer, const Endpoint::Respond& respond);
  pb::Response take_orders(const pb::BakeWork& work, const Payer& payer, Round& round);
  uint64_t bytes_held() const;
  std::string holdup_of(const Name& name) const;
  std::optional<uint64_t> reserve(uint64_t memory);
  void start_waiting();
  void start(Order order, uint64_t memory, uint64_t assembly_memory);
  void rest_after_task(Instant began);
  // Returns nothing if the task was stopped.
  std::optional<pb::BakeOutcome> run(const Running& running, uint64_t assembly_memory);
  void finish(const Name& name, pb::BakeOutcome outcome);
  void review();
  void remove_stray_chunks();
  void shrink_caches();

  const WorkerContext& context_;
  Disk& disk_;
  MemoryBroker& broker_;
  BakeCache receipts_;
  SummaryShard summaries_;
  std::map<uint64_t, Round> rounds_;
  std::deque<Order> waiting_;
  std::vector<std::shared_ptr<Running>> running_;
  Instant rest_until_;  // No task starts beside a frame before this.
  uint64_t bytes_in_hand_ = 0;
  std::atomic<uint64_t> reserve_ = kDiskReserve;
  bool has_strays_ = false;
  bool is_shrinking_ = false;
  Lifetime lifetime_;
};

}  // namespace ferry
