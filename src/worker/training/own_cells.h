#pragma once

#include "protocol/light_cache.pb.h"
#include "runtime/runtime.h"
#include "store/tile_store.h"
#include "worker/training/spilled_cells.h"

namespace ferry {

// The training shot of the job that the tiles belong to. Throws BadInput if that has none.
Shot training_shot_of(const pb::TrainingTiles& training);

// The sums of the cells in some training tiles that this worker has, from one place on. It reads
// the tiles once, for all the shards and rounds that will be asked of it, and spills to the disk
// what does not fit in its room. With nowhere to spill, it has only the places that fit.
class OwnCells : public std::enable_shared_from_this<OwnCells> {
 public:
  // The cells from the place that was asked for, as far as the runs go.
  using Page = Result<std::shared_ptr<const std::vector<CellRun>>>;

  // `training` has one holder. So many `lanes` of its tiles are read side by side. `spilled` may be
  // null.
  OwnCells(Runtime& runtime, TileStore& store, const pb::TrainingTiles& training,
           uint32_t first_place, uint64_t room, uint32_t lanes,
           std::shared_ptr<SpilledCells> spilled);

  // Whether it is, or will be, the best answer to a call for those.
  bool serves(const pb::TileHolder& holder, uint32_t first_place) const;
  // The first call starts the reading of the tiles. `done` is called after that has ended, and the
  // digests do not change from then on.
  void get(uint32_t first_place, std::function<void(const Page&)> done);

  bool has_failed_to_spill() const { return spilled_ && spilled_->has_failed(); }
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
  void answer();
  void load(uint32_t first_place);

  Runtime& runtime_;
  TileStore& store_;
  const uint64_t stage_;
  const Shot shot_;
  const std::vector<uint32_t> tiles_;
  const uint32_t first_place_;
  const uint32_t sums_per_cell_;
  const uint64_t room_;
  const std::shared_ptr<SpilledCells> spilled_;
  std::vector<Lane> lanes_;
  const uint64_t room_of_a_lane_;
  size_t tiles_at_once_;
  size_t lanes_left_;
  // Whenever this is not empty, the tiles or a page are being read.
  std::vector<std::pair<uint32_t, std::function<void(const Page&)>>> waiting_;

  std::string error_;
  const std::shared_ptr<std::vector<CellRun>> runs_ = std::make_shared<std::vector<CellRun>>();
  std::vector<uint64_t> digests_;
  // If some cells are spilled: the last page that was read, and the place that it begins with.
  std::shared_ptr<const std::vector<CellRun>> page_;
  uint32_t page_place_ = 0;
};

}  // namespace ferry
