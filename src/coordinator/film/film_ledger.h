#pragma once

#include "coordinator/film/patches.h"
#include "coordinator/film/steal_targets.h"
#include "coordinator/membership/membership.h"

namespace ferry {

// The leader's view of one job's tiles: who keeps each, which states are on whose disks, and which
// count has been recorded. Only the recorded counts are in etcd. The rest comes from the workers'
// reports, and may be chosen afresh by any leader, since states with equal counts are equal.
class FilmLedger {
 public:
  // `recorded` is empty, or has a count for each tile.
  FilmLedger(const Membership& membership, const TileGrid& grid, uint32_t samples,
             std::vector<uint32_t> recorded);

  void hear(WorkerNumber worker, const pb::JobReport& report);

  // Gives each home a compact patch of the screen.
  void deal();
  Patches& patches() { return patches_; }
  const Patches& patches() const { return patches_; }
  // Replaces keepers that cannot serve, preferring workers that have the tile. True if any changed.
  bool mend(bool wait_for_the_absent);

  const std::vector<uint32_t>& recorded() const { return recorded_; }
  // For each tile, the highest count that is synced on enough workers, or else the recorded one.
  std::vector<uint32_t> recordable() const;
  void set_recorded(std::vector<uint32_t> counts);

  // The workers that are up and have the tile's recorded state.
  std::vector<WorkerNumber> holders(uint32_t tile) const;
  std::vector<uint32_t> lost_tiles() const;
  // The tiles that would lose samples or a copy with a worker that is leaving.
  size_t count_relying_on(WorkerNumber worker) const;
  bool has_every_final_state() const;
  bool is_started() const { return !reports_.empty(); }
  double progress() const { return progress_; }
  double share_done(const std::vector<uint32_t>& counts) const;

  // Takes the picture from which `plan_for` answers. A tile that is behind the same tile of
  // `refined`, if that is not null, is to start from there.
  void publish(const FilmLedger* refined);
  // These two are as of then, and count the samples that are on any disk.
  uint64_t paths_left() const { return paths_left_; }
  uint64_t pixels_without_a_sample() const { return pixels_without_a_sample_; }
  void plan_for(WorkerNumber worker, pb::JobPlan& plan) const;

 private:
  struct Copy {
    WorkerNumber worker = kNoWorker;
    uint32_t samples = 0;
  };
  struct Tile {
    WorkerNumber first = kNoWorker;
    WorkerNumber second = kNoWorker;
    std::vector<Copy> copies;
  };
  struct Duty {
    uint32_t tile;
    pb::TilePlan::Duty duty;
    WorkerNumber partner;
    uint32_t recorded;
    Copy best;
    bool inherited;
  };

  // The highest state that an accepted worker has, of those that are up.
  Copy best_copy(const Tile& tile, const std::function<bool(WorkerNumber)>& accepts) const;

  // Nothing, unless it is better than any of `tile`'s own.
  Copy inheritance(const FilmLedger* refined, uint32_t tile) const;
  std::vector<Backlog> backlogs() const;
  void count_what_is_left();

  const Membership& membership_;
  TileGrid grid_;
  uint32_t samples_;
  Patches patches_;
  std::vector<Tile> tiles_;
  std::vector<uint32_t> recorded_;
  double progress_ = 0;
  std::map<WorkerNumber, std::vector<uint32_t>>
      reports_;  // The tiles that each worker has states of.
  std::map<WorkerNumber, std::vector<Duty>> duties_;
  std::map<WorkerNumber, std::vector<WorkerNumber>> lenders_;
  uint64_t paths_left_ = 0;
  uint64_t pixels_without_a_sample_ = 0;
};

}  // namespace ferry
