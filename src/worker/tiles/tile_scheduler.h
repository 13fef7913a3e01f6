#pragma once

#include <deque>

#include "worker/jobs/job_loader.h"
#include "worker/status/job_stats.h"
#include "worker/status/thread_meter.h"
#include "worker/tiles/film_keeper.h"
#include "worker/tiles/piece.h"

namespace ferry {

// Schedules the work of the tiles that this worker is first keeper of. It cuts each unit into
// pieces, gives them to this worker's home or to thieves, and commits the unit once all are back.
//
// Only the first result for a piece is added to its unit. So a stolen piece that is overdue can
// simply be given out again. This speculative execution covers both a slow thief and a lost piece.
//
// When a job stops, as at the end of its scene's turn, its units are put on a small shelf, and go
// on from there if it starts again. Each piece is then kept briefly for its former home, which may
// have most of its pixels.
//
// A tile that is to have another
// first keeper opens no more units, and is yielded once those that it has are on disk.
class TileScheduler {
 public:
  // `wake` is called when there may be a piece to take.
  TileScheduler(const WorkerContext& context, JobStats& stats, const JobLoader& loader,
                FilmKeeper& keeper, std::function<void()> wake);

  // Works out what is left to do, from the plan and the keeper's states.
  void review();
  // Commits each fully traced unit whose tile has reached the unit's first sample.
  void commit_traced();
  // Tells the leader which tiles it may take away without loss.
  void describe(JobId job, pb::JobReport& report) const;

  // Gives a piece to this worker's own home, which must finish it for as long as `wants` is true.
  std::optional<Piece> take(JobId job);
  // The pass of the piece that `take` would give, or kNoPass if there is none.
  uint32_t next_pass(JobId job) const;
  // The share of the samples of this keeper's tiles that nobody has begun.
  float share_left(JobId job) const;
  // The number of paths in those samples, as if every tile were full size.
  uint64_t paths_left(JobId job) const;
  // Which limit keeps it from opening another unit, or kForRays if none does.
  Wait cause_of_waiting() const;
  bool wants(const Piece& piece) const;
  void add(const Piece& piece, const TileSums& sums);

  // Gives pieces to a thief that is in a later pass, or that has a smaller share of its work left.
  // A thief that claims certain pieces gets those of them that nobody has been given.
  pb::Response serve(const pb::Steal& request);
  // Adds the result of a stolen piece. Throws BadInput.
  void receive(const pb::TracedPiece& traced);

  // How long this worker's own pieces have lately taken. A piece is overdue only well after that,
  // because when rays wait for a congested or dead worker, every piece is slow.
  Duration own_piece_time() const { return own_piece_time_; }
  void note_oldest_own_piece(Duration age) {
    own_piece_time_ = std::max(age, own_piece_time_ * 3 / 4);
  }

 private:
  // A tile's next unit, of which no piece has been given out yet.
  struct NextUnit {
    WorkRank rank;
    uint32_t position = 0;  // The tile's place among this keeper's tiles.
    uint32_t tile = 0;
    uint32_t first = 0;

    friend auto operator<=>(const NextUnit&, const NextUnit&) = default;
  };
  struct Slot {
    bool is_done = false;
    bool is_here = false;
    WorkerNumber thief = kNoWorker;  // The last worker that stole the piece.
    uint32_t times_given = 0;
    Instant given_at;
    WorkerNumber former = kNoWorker;  // Who was tracing it when the job stopped.
  };
  struct Unit {
    WorkRank rank;
    uint64_t bytes = 0;
    uint16_t age = 0;
    uint32_t end = 0;  // One past its last sample.
    uint32_t rows_in_a_piece = 0;
    WorkerNumber opened_by = kNoWorker;
    std::shared_ptr<TileSums> sums;
    std::vector<Slot> slots;
    bool committing = false;
    bool is_hurried = false;  // As in TilePlan.
    Instant reserved_until;   // Until then, a piece goes only to its former home.

    uint32_t rows_of(uint32_t slot) const {
      return min(rows_in_a_piece, sums->rect().height() - slot * rows_in_a_piece);
    }
  };
  // The order of choice within a pass. A taker prefers tiles that nobody else is tracing.
  enum class Preference { kItsOwnUnit, kNewUnit, kAnothersUnit, kSpeculation };
  struct Taker {
    WorkerNumber number = kNoWorker;
    Duration piece_time{};
  };
  struct Choice {
    WorkRank rank;
    Preference preference = Preference::kSpeculation;
    TileStateName unit;
    uint32_t slot = 0;
  };

  Taker own_home() const { return {context_.cluster.number, own_piece_time_}; }
  void shelve_units_of_stopped_jobs();
  void plan_units(const LoadedJob& job);
  // Chooses a piece of `bound.job` from a pass before `bound.pass`.
  std::optional<Choice> choose(Taker taker, WorkRank bound) const;
  bool is_reserved(const Unit& unit, const Slot& slot, WorkerNumber taker) const;
  bool is_overdue(const Unit& unit, const Slot& slot, Taker taker) const;
  bool has_room_for(JobId job) const;
  bool must_leave_room_for_the_first(JobId job) const;
  // `job` must have no open unit of its own.
  bool has_a_unit_of_a_job_behind(JobId job) const;
  std::optional<Piece> give(Taker taker, WorkRank bound);
  std::optional<Piece> give_claimed(WorkerNumber thief, const Piece& piece);
  Piece hand_out(const TileStateName& from, uint32_t index, WorkerNumber taker);
  std::set<NextUnit>::const_iterator unit_to_open(WorkerNumber taker, WorkRank rank) const;
  TileStateName open(const NextUnit& next, WorkerNumber taker);
  // Counts the finished pieces of a unit that will not be committed.
  void count_as_discarded(const TileStateName& from, const Unit& unit);
  void count_as_discarded(const Piece& piece);

  const WorkerContext& context_;
  JobStats& stats_;
  const JobLoader& loader_;
  FilmKeeper& keeper_;
  std::function<void()> wake_;
  std::set<NextUnit> next_units_;        // One for each unfinished tile.
  std::map<TileStateName, Unit> units_;  // Keyed by the state to which each unit is added.
  std::deque<std::pair<TileStateName, Unit>> shelf_;  // The oldest first.
  Instant last_review_;
  Duration own_piece_time_{};
  Duration stolen_time_;  // How long stolen pieces have lately been out.
};

}  // namespace ferry
