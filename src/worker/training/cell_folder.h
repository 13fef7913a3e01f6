#pragma once

#include "worker/jobs/memory_broker.h"
#include "worker/training/own_cells.h"

namespace ferry {

// Folds the tiles of a training, which lie on many workers, into a light cache.
//
// One worker, the *maker*, divides the cells into shards, and asks a worker of its own row of the
// relay grid for each. That worker asks one of each row in its column, and those ask their rows. So
// the calls use links that exist already, every worker adds up an equal part of the sums, and the
// maker takes in only the cells that the cache will have. An answer ends at whatever place fills
// its room, and the maker then asks for the rest, so any training fits any worker.
//
// Every call is a pure function of its arguments. If one fails, the whole fold does, and the leader
// orders another, for which the keepers still have their own sums. See
// journal/light-cache-on-the-farm.md.
class CellFolder {
 public:
  // Blocks, to remove the cells that an earlier process spilled.
  CellFolder(const WorkerContext& context, Disk& disk, TileStore& store, BlobFetcher& fetcher,
             MemoryBroker& broker);

  // Answers when the blob is in this worker's memory, where peers can fetch it, and then saves it.
  void make(const pb::TrainingTiles& training, const Endpoint::Respond& respond);
  void serve(const pb::FoldCells& order, const Endpoint::Respond& respond);
  // Gives back the memory and the disk of a stage that is no longer traced.
  void forget(JobId stage) { folds_.erase(stage); }

 private:
  // What the calls about one stage share.
  struct Fold {
    uint64_t room = 0;
    std::shared_ptr<const void> reservation;
    std::shared_ptr<OwnCells> own;
    bool may_spill = true;  // Until the disk has refused.
    Instant kept_until;
  };
  struct Making;
  // What some calls gave, in the order in which they were made.
  struct Answers {
    std::vector<CellRun> runs;
    std::vector<uint64_t> digests;
    std::string error;
  };
  using Order = std::pair<WorkerNumber, pb::FoldCells>;

  std::pair<uint64_t, std::shared_ptr<const void>> reserve(uint64_t wanted);
  std::shared_ptr<Fold> fold_for(const pb::FoldCells& order);
  void expire(JobId stage, const std::weak_ptr<Fold>& watched);
  std::shared_ptr<SpilledCells> make_spill(const pb::FoldCells& order, uint64_t room);
  void serve_own(const pb::FoldCells& order, const std::shared_ptr<Fold>& fold,
                 const Endpoint::Respond& respond);
  std::vector<Order> divide(const pb::FoldCells& order) const;
  void ask(std::vector<Order> orders, uint64_t room, const std::function<void(Answers)>& done);
  void ask_for_shards(const std::shared_ptr<Making>& making, uint32_t first_place);
  void publish(Making& making, Bytes blob, const BlobId& id);

  const WorkerContext& context_;
  Disk& disk_;
  TileStore& store_;
  BlobFetcher& fetcher_;
  MemoryBroker& broker_;
  std::map<JobId, std::shared_ptr<Fold>> folds_;
  uint64_t spills_made_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
