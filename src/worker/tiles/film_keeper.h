#pragma once

#include <set>

#include "protocol/terms.h"
#include "store/tile_store.h"
#include "worker/common/context.h"

namespace ferry {

// Stores the states of the tiles that this worker keeps. A tile's first keeper adds each finished
// unit [a, b) only to the state at a, so that every sample counts once, and sends the new state to
// the second keeper. Both keepers fetch any state that the leader says is further on than their
// own. Neither deletes the recorded state until a later one is recorded. A job that refines another
// starts each tile by fetching the other job's last state. A frame's states count as kept only
// when they are synced, and those of its earlier stages at once.
class FilmKeeper {
 public:
  FilmKeeper(const WorkerContext& context, Disk& disk, std::function<void(JobId)> on_change);

  void apply(const pb::JobPlan& plan);
  // Stops all work for the job until it is in a plan again. Its states are kept.
  void close_job(JobId job) { films_.erase(job); }
  void forget_job(JobId job);

  // Returns the tiles that this worker is first keeper of, in the order of the plan.
  std::span<const uint32_t> own_tiles(JobId job) const;
  // A number that changes whenever that list may have.
  uint64_t listing_of(JobId job) const;
  // Returns the tiles whose progress or yield may have changed since the last call: those that
  // plans have amended, and a few more in rotation, since a damaged state goes without notice.
  std::vector<uint32_t> take_tiles_to_review(JobId job);
  pb::TilePlan::Yield yield_of(JobId job, uint32_t tile) const;
  // The sample count at which the tile's next unit starts: that of the furthest state that is here
  // or is being fetched.
  uint32_t progress(JobId job, uint32_t tile) const;
  bool can_commit(const TileStateName& from) const { return from.samples == 0 || store_.has(from); }
  // Whether this worker has just done its part of the job's first preview, or of its final image.
  bool has_reached_a_goal(JobId job);
  // Whether the disk is keeping up with the states that are committed.
  bool has_room() const { return store_.unsynced_bytes() < context_.budget.units / 3; }

  // Adds the unit's sums to the state `from`, and stores the result as the state at `end`. `done`
  // is called whether or not that succeeds.
  void commit(const TileStateName& from, uint32_t end, const std::shared_ptr<TileSums>& unit,
              const std::function<void()>& done);
  // Stores a state from a peer, unless it is damaged or not wanted here.
  void receive(ByteView state);
  // Answers with those of the requested states that are here, or with their proofs or pixels.
  // If they are large, or the disk is slow, it answers for the first few, and says how many are
  // left.
  void serve(const pb::ReadTiles& request, const Endpoint::Respond& respond);

  void describe(JobId job, pb::JobReport& report) const;
  // Reports the tiles that this worker is first keeper of, so that a new leader can leave them
  // here.
  void describe_duties(JobId job, pb::JobReport& report) const;
  const TileStore& store() const { return store_; }
  TileStore& store() { return store_; }

 private:
  // The tiles that a recurring review must look at. Its work does not grow with the film.
  struct Agenda {
    std::set<uint32_t> marked;
    size_t next_in_rotation = 0;

    std::vector<uint32_t> take(std::span<const pb::TilePlan> tiles);
  };
  struct Film {
    std::vector<pb::TilePlan> tiles;  // Sorted by tile number.
    std::vector<uint32_t> own;
    uint64_t listing = 0;
    Agenda for_the_scheduler;
    Agenda for_upkeep;
    JobId refines = 0;
    uint32_t samples = 0;
    uint32_t goal = 1;   // The count that its tiles are next to reach: 1, and then `samples`.
    size_t at_goal = 0;  // The first so many tiles have reached it.
  };

  // First keepers fetch first, so that every tile has one copy that stays before any has two.
  struct Want {
    bool is_second;
    JobId job;
    uint32_t tile;

    friend auto operator<=>(const Want&, const Want&) = default;
  };

  const pb::TilePlan* plan_of(JobId job, uint32_t tile) const;
  uint32_t highest_kept(JobId job, uint32_t tile) const;
  void keep(const TileStateName& name, const TileStore::State& state);
  uint64_t bytes_a_read() const;
  void start_reads();
  void pace_reads(int count, Duration took);
  void read(const pb::ReadTiles& request, const Endpoint::Respond& respond);
  void review_tile(JobId job, uint32_t tile);
  bool lacks(JobId job, const pb::TilePlan& plan) const;
  void fetch_wanted();
  void receive_for(JobId job, JobId asked_for, ByteView state);

  const WorkerContext& context_;
  const std::function<void(JobId)> on_change_;
  TileStore store_;
  std::map<JobId, Film> films_;
  std::set<Want> wanted_;  // Tiles that may have a better state elsewhere.
  uint64_t listings_ = 0;
  int fetches_ = 0;
  std::deque<std::pair<pb::ReadTiles, Endpoint::Respond>> waiting_reads_;
  int tiles_a_read_ = kMaxTilesPerRequest;
  int states_in_hand_ = 0;
  uint64_t bytes_in_hand_ = 0;
  CoalescingTimer next_look_;
  Lifetime lifetime_;
};

}  // namespace ferry
