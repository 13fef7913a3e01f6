#pragma once

#include <deque>

#include "worker/jobs/job_loader.h"
#include "worker/status/job_stats.h"
#include "worker/status/thread_meter.h"
#include "worker/tiles/film_keeper.h"
#include "worker/tiles/next_units.h"
#include "worker/tiles/piece.h"
#include "worker/tiles/piece_size.h"
#include "worker/tiles/slots.h"

namespace ferry {

// Schedules the work of the tiles that this worker is first keeper of. It cuts each unit into
// pieces, gives them to this worker's home or to thieves, and commits the unit once all are back.
//
// A piece is cut when it is given out, to about the same time whatever its paths cost. Only the
// first result for a piece is added to its unit, so it can simply be given out again. That is done
// if its thief is down, is relieved, or says when asked that it does not have the piece.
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

  // Learns what the job's paths cost here from a turn, in which so many of them were started.
  void note_turn(JobId job, size_t started, uint64_t casts, Duration time);

 private:
  // The tiles of one job that this worker is first keeper of.
  struct Patch {
    uint64_t listing = 0;  // As the keeper numbers its lists.
    NextUnits next;
    std::set<uint32_t> yielding;
    PieceSize piece_size;
    bool is_claimed = false;  // Some thief has had pieces of it in an earlier frame.
  };
  struct Unit {
    WorkRank rank;
    uint64_t bytes = 0;
    uint16_t age = 0;
    uint32_t end = 0;        // One past its last sample.
    uint32_t most_rows = 0;  // Of a piece.
    WorkerNumber opened_by = kNoWorker;
    std::shared_ptr<TileSums> sums;
    Slots slots;
    bool committing = false;
    bool is_hurried = false;  // As in TilePlan.
    Instant reserved_until;   // Until then, a piece goes only to its former home.
  };
  // The order of choice within a pass. A taker prefers tiles that nobody else is tracing.
  enum class Preference { kItsOwnUnit, kNewUnit, kAnothersUnit, kSpeculation };
  struct Choice {
    WorkRank rank;
    Preference preference = Preference::kSpeculation;
    TileStateName unit;
    uint32_t top = 0;  // Of its slot.
  };

  void shelve_units_of_stopped_jobs();
  void plan_units(const LoadedJob& job);
  void plan_tile(const LoadedJob& job, uint32_t tile);
  // The unit that the job would open next, or null.
  const NextUnits::Next* next_unit(JobId job) const;
  // Chooses a piece of `bound.job` from a pass before `bound.pass`.
  std::optional<Choice> choose(WorkerNumber taker, WorkRank bound) const;
  bool is_reserved(const Unit& unit, const Slot& slot, WorkerNumber taker) const;
  bool may_be_raced(const Unit& unit, const Slot& slot, WorkerNumber taker) const;
  void check_on(WorkerNumber thief);
  void free_the_unlisted(WorkerNumber thief, Instant asked_at, const pb::Response& listing);
  uint64_t paths_in_a_piece(JobId job) const;
  bool has_room_for(JobId job) const;
  bool must_leave_room_for_the_first(JobId job) const;
  // `job` must have no open unit of its own.
  bool has_a_unit_of_a_job_behind(JobId job) const;
  std::optional<Piece> give(WorkerNumber taker, WorkRank bound);
  pb::Response serve_claims(const pb::Steal& request);
  std::optional<Piece> give_claimed(WorkerNumber thief, const Piece& piece);
  Piece hand_out(const TileStateName& from, Slot& slot, WorkerNumber taker);
  uint32_t tile_to_open(WorkerNumber taker, WorkRank rank) const;
  TileStateName open(JobId job, uint32_t tile, WorkerNumber taker);
  // Counts the finished pieces of a unit that will not be committed.
  void count_as_discarded(const TileStateName& from, const Unit& unit);
  void count_as_discarded(const Piece& piece);

  const WorkerContext& context_;
  JobStats& stats_;
  const JobLoader& loader_;
  FilmKeeper& keeper_;
  std::function<void()> wake_;
  std::map<JobId, Patch> patches_;       // Of the jobs that are ready.
  std::map<TileStateName, Unit> units_;  // Keyed by the state to which each unit is added.
  std::deque<std::pair<TileStateName, Unit>> shelf_;  // The oldest first.
  std::set<WorkerNumber> being_checked_;
};

}  // namespace ferry
