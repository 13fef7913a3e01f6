#pragma once

#include <list>

#include "worker/bake/disk_cache.h"
#include "worker/jobs/memory_broker.h"

namespace ferry {

// Denoises blocks of images for clients. It reads a block's tiles from their keepers, has
// WorkerOptions::denoise work on them, and holds the result until it is fetched. It also keeps the
// result in a cache on the disk, for the next client. Nothing depends on either: a client that gets
// no answer asks another worker.
//
// As many blocks are denoised at once as the worker has threads and memory for. That memory is
// reserved only meanwhile.
class DenoiseService {
 public:
  using ReadOwnTiles = std::function<void(const pb::ReadTiles&, const Endpoint::Respond&)>;

  DenoiseService(const WorkerContext& context, Disk& disk, MemoryBroker& broker,
                 ReadOwnTiles read_own_tiles);

  // How many blocks such a worker denoises at once. It is zero if it lacks the library or the
  // memory.
  static uint32_t denoisers(const WorkerOptions& options);

  // The answer has no pixels if the block is not ready, or there is no room for it yet. Throws
  // BadInput.
  void serve(const pb::DenoiseOrder& order, const Endpoint::Respond& respond);

 private:
  struct Task {
    BlobId key;              // A hash of all that the result depends on.
    pb::DenoiseOrder order;  // Its tiles are those that have yet to be read.
    std::set<std::string> channels;
    pb::DenoiseInput input;
    uint64_t bytes = 0;  // That are reserved for its pixels.
    Instant asked_at;
    Endpoint::Respond waiting;
    uint32_t first_tile = 0;  // That `waiting` asks for.
    bool is_reading = true;
    uint32_t failed_rounds = 0;
    std::future<pb::Response> running;
    std::optional<pb::Response> result;
  };

  void look_in_cache(Task& task);
  void keep(const Task& task);
  void read_tiles(Task& task);
  void take_tiles(Task& task, pb::Response response);
  void review();
  void advance(Task& task);
  // Returns true if the task is over.
  bool answer(Task& task);

  const WorkerContext& context_;
  MemoryBroker& broker_;
  const ReadOwnTiles read_own_tiles_;
  const uint32_t denoisers_ = denoisers(context_.options);
  const std::shared_ptr<DiskCache> cache_;
  bool is_shrinking_ = false;
  std::list<Task> tasks_;  // The oldest first.
  uint32_t running_ = 0;
  CoalescingTimer next_review_;
  Lifetime lifetime_;
};

}  // namespace ferry
