#pragma once

#include <set>

#include "store/tile_store.h"
#include "worker/common/context.h"

namespace ferry {

// Keeps a worker's tiles. A first keeper adds each finished unit [a, b) to the state at a, and to
// no other, and sends the new state to the second. Either fetches any state that the leader says is
// better than its own, and neither drops the recorded one until a later one is recorded. A job
// that refines another starts each tile in that way, from the other's last state.
class FilmKeeper {
 public:
  FilmKeeper(const WorkerContext& context, Disk& disk, std::function<void(JobId)> on_change);

  void apply(const pb::JobPlan& plan);
  // Keeps the job's states, and has nothing more to do for it until it is in a plan again.
  void close_job(JobId job) { films_.erase(job); }
  void forget_job(JobId job);

  // Those whose units this worker is home to, in the order of the plan.
  std::span<const uint32_t> own_tiles(JobId job) const;
  // The count from which a tile's next unit starts: the best state that is here, or is on its way.
  uint32_t progress(JobId job, uint32_t tile) const;
  bool can_commit(const TileStateName& from) const { return from.samples == 0 || store_.has(from); }
  // Whether this worker has just done its part of the job's first preview, or of its final image.
  bool has_reached_a_goal(JobId job);
  // Whether the disk is keeping up.
  bool has_room() const { return store_.unsynced_bytes() < context_.budget.units / 3; }

  // Makes the state at `end` from the one named and the unit's sums. `done` is called either way.
  void commit(const TileStateName& from, uint32_t end, const std::shared_ptr<TileSums>& unit,
              const std::function<void()>& done);
  // A state from a peer. One that is damaged, or not wanted here, is ignored.
  void receive(ByteView state);
  // Answers with the states that it has, or with proofs of them.
  void serve(const pb::ReadTiles& request, const Endpoint::Respond& respond);

  void describe(JobId job, pb::JobReport& report) const;
  // Adds the tiles that it is first keeper of, so that a new leader can leave them here.
  void describe_duties(JobId job, pb::JobReport& report) const;
  const TileStore& store() const { return store_; }

 private:
  struct Film {
    std::vector<pb::TilePlan> tiles;  // Sorted.
    std::vector<uint32_t> own;
    JobId refines = 0;
    uint32_t samples = 0;
    uint32_t goal = 1;  // The count that its tiles are next to reach: 1, and then `samples`.
  };

  const pb::TilePlan* plan_of(JobId job, uint32_t tile) const;
  void keep(const TileStateName& name, const TileStore::State& state);
  void start_reads();
  void read(const pb::ReadTiles& request, const Endpoint::Respond& respond);
  void drop_old_states(JobId job);
  void find_wanted(JobId job);
  void fetch_wanted();
  void receive_for(JobId job, JobId asked_for, ByteView state);

  const WorkerContext& context_;
  TileStore store_;
  std::map<JobId, Film> films_;
  std::set<std::pair<JobId, uint32_t>> wanted_;  // Tiles that may have a better state elsewhere.
  int fetches_ = 0;
  std::deque<std::pair<pb::ReadTiles, Endpoint::Respond>> waiting_reads_;
  int states_in_hand_ = 0;
  CoalescingTimer next_look_;
  Lifetime lifetime_;
};

}  // namespace ferry
