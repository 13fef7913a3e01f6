#pragma once

#include "worker/jobs/job_loader.h"
#include "worker/status/job_stats.h"
#include "worker/tiles/film_keeper.h"
#include "worker/tiles/piece.h"

namespace ferry {

// The units of the tiles that a worker is first keeper of. It cuts them into pieces, gives those to
// its own home or to thieves, and commits a unit when every piece has come back.
//
// A piece is added to its unit once, by whoever brings it first. So a stolen piece that is overdue
// is simply given out again. This speculation covers both a slow thief and a piece that was lost.
class TileScheduler {
 public:
  // `wake` is called when there may be a piece to take.
  TileScheduler(const WorkerContext& context, JobStats& stats, const JobLoader& loader,
                FilmKeeper& keeper, std::function<void()> wake);

  // Works out what is left to do, from the plan and the keeper's states.
  void review();
  // Hands over each traced unit whose tile has reached the unit's first sample.
  void commit_traced();

  // For this worker's own home, which must see it through unless it stops being wanted.
  std::optional<Piece> take(JobId job);
  // The pass of what `take` would give; kNoPass if nothing.
  uint32_t next_pass(JobId job) const;
  // Of the samples of this keeper's tiles, those that nobody has begun.
  float share_left(JobId job) const;
  // The paths of those samples, counting every tile as whole.
  uint64_t paths_left(JobId job) const;
  bool wants(const Piece& piece) const;
  void add(const Piece& piece, const TileSums& sums);

  // To a thief that is in a later pass, or if more than the share that it names is left.
  pb::Response serve(const pb::Steal& request);
  // Throws BadInput.
  void receive(const pb::TracedPiece& traced);

  // How long this worker's own pieces have lately been taking. A worker speculates only on a piece
  // that has been out well over that, because when rays wait for a congested or dead worker, all
  // are slow.
  Duration own_piece_time() const { return own_piece_time_; }
  void note_oldest_own_piece(Duration age) {
    own_piece_time_ = std::max(age, own_piece_time_ * 3 / 4);
  }

 private:
  // One that has not been opened.
  struct NextUnit {
    Rank rank;
    uint32_t position = 0;  // Among this keeper's tiles.
    uint32_t tile = 0;
    uint32_t first = 0;

    friend auto operator<=>(const NextUnit&, const NextUnit&) = default;
  };
  struct Slot {
    bool is_done = false;
    bool is_here = false;
    WorkerNumber thief = kNoWorker;  // The latest.
    uint32_t times_given = 0;
    Instant given_at;
  };
  struct Unit {
    Rank rank;
    uint64_t bytes = 0;
    uint16_t age = 0;
    uint32_t end = 0;  // Sample.
    uint32_t rows_in_a_piece = 0;
    WorkerNumber opened_by = kNoWorker;
    std::shared_ptr<TileSums> sums;
    std::vector<Slot> slots;
    bool committing = false;
  };
  // Within a pass, a taker keeps to tiles that nobody else is tracing for as long as there are any.
  enum class Preference { kItsOwnUnit, kNewUnit, kAnothersUnit, kSpeculation };
  struct Taker {
    WorkerNumber number = kNoWorker;
    Duration piece_time{};
  };
  struct Choice {
    Rank rank;
    Preference preference = Preference::kSpeculation;
    TileStateName unit;
    uint32_t slot = 0;
  };

  Taker own_home() const { return {context_.cluster.number, own_piece_time_}; }
  void plan_units(const LoadedJob& job);
  // Of the bound's job, in an earlier pass.
  std::optional<Choice> choose(Taker taker, Rank bound) const;
  bool is_overdue(const Slot& slot, Taker taker) const;
  bool has_room_for(JobId job) const;
  std::optional<Piece> give(Taker taker, Rank bound);
  std::set<NextUnit>::const_iterator unit_to_open(WorkerNumber taker, Rank rank) const;
  TileStateName open(const NextUnit& next, WorkerNumber taker);

  const WorkerContext& context_;
  JobStats& stats_;
  const JobLoader& loader_;
  FilmKeeper& keeper_;
  std::function<void()> wake_;
  std::set<NextUnit> next_units_;        // One for each unfinished tile.
  std::map<TileStateName, Unit> units_;  // By the state that each adds to.
  Instant last_review_;
  Duration own_piece_time_{};
  Duration stolen_time_;  // How long stolen pieces have lately been out.
};

}  // namespace ferry
