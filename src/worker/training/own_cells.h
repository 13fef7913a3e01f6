#pragma once

#include "protocol/light_cache.pb.h"
#include "runtime/runtime.h"
#include "store/tile_store.h"
#include "worker/training/cell_run.h"

namespace ferry {

// The training shot of the job that the tiles belong to. Throws BadInput if that has none.
Shot training_shot_of(const pb::TrainingTiles& training);

// The sums of the cells in some training tiles that this worker has, from one place on, and as far
// as they fit in its room. It reads the tiles once, for all the shards that will be asked of it.
class OwnCells : public std::enable_shared_from_this<OwnCells> {
 public:
  // `training` has one holder. So many `lanes` of its tiles are read side by side.
  OwnCells(Runtime& runtime, TileStore& store, const pb::TrainingTiles& training,
           uint32_t first_place, uint64_t room, uint32_t lanes);

  // Whether it is, or will be, the best answer to a call for those.
  bool serves(const pb::TileHolder& holder, uint32_t first_place) const;
  // The first call starts the reading. `done` is called once that has ended, and the members below
  // do not change after that.
  void when_read(Runtime::Task done);

  const std::string& error() const { return error_; }
  std::span<const CellRun> runs() const { return runs_; }
  std::span<const uint64_t> digests() const { return digests_; }

 private:
  struct Lane {
    size_t next = 0;  // These two count in `tiles_`.
    size_t end = 0;
    std::vector<CellRun> runs;
  };

  void read_next(Lane& lane);
  void add(Lane& lane, std::span<const TileStore::State> states);
  void end_lane(Lane& lane);

  Runtime& runtime_;
  TileStore& store_;
  const uint64_t stage_;
  const Shot shot_;
  const std::vector<uint32_t> tiles_;
  const uint32_t first_place_;
  std::vector<Lane> lanes_;
  const uint64_t room_of_a_lane_;
  size_t tiles_at_once_;
  size_t lanes_left_;
  std::vector<Runtime::Task> waiting_;

  std::string error_;
  std::vector<CellRun> runs_;
  std::vector<uint64_t> digests_;
};

}  // namespace ferry
