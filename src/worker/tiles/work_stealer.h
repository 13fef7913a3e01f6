#pragma once

#include <deque>

#include "render/film/film.h"
#include "worker/tiles/familiar_victims.h"
#include "worker/tiles/former_pieces.h"
#include "worker/tiles/tile_scheduler.h"

namespace ferry {

// Steals pieces for this worker's home from keepers that are further behind. So the whole farm
// finishes each pass together, whatever the tiles cost and however fast the machines are. It first
// asks earlier victims in the same view, because it already has the replicas and texture pages that
// their tiles need. Then it asks the victims that the leader suggests, and once it has no work of
// its own, its neighbours on the relay grid.
//
// Under new lights a piece is cheapest where it was last traced. So a thief first asks the keepers
// whose pieces it had, and claims those very pieces. It must be further ahead to get any others.
class WorkStealer {
 public:
  // `wake` is called when a piece has come, or it is time to ask again.
  WorkStealer(const WorkerContext& context, const JobLoader& loader, const TileScheduler& scheduler,
              std::function<void()> wake);

  void apply(const pb::JobPlan& plan);
  void review();

  // Asks a victim for work, unless some is in hand or on its way. `wishes` lists the jobs to ask
  // for, by priority, each with the pass that this worker's own tiles are in.
  // It asks for no more than fits in `window`, the credit that the home may have out. Pieces that
  // waited here would seem lost to their keepers, and be traced twice.
  void look_for_work(std::span<const WorkRank> wishes, uint64_t window);
  std::optional<Piece> take();
  const std::deque<Piece>& in_hand() const { return in_hand_; }
  // Whether the piece's keeper could still use its result.
  bool is_wanted(const Piece& piece) const;
  void give_back(const Piece& piece, const TileSums& sums);

 private:
  using Victim = std::pair<JobId, WorkerNumber>;
  struct Refusal {
    uint32_t own_pass = 0;  // The pass that this worker was in when it asked.
    uint32_t times = 0;
    Instant ask_again_at;
  };

  // What earlier frames have left for a job.
  struct Past {
    std::string view;                                  // As FamiliarVictims names it.
    std::map<WorkerNumber, std::deque<Piece>> claims;  // Those still to be made, by keeper.
    uint32_t known_samples = 0;                        // How far they got here,
    uint32_t begun_samples = 0;                        // and how far the job has.
  };

  void note_pass(JobId job, uint32_t own_pass);
  void add_claims(const Victim& victim, pb::Steal& steal);
  std::optional<WorkerNumber> choose_victim(JobId job, uint32_t own_pass);
  void add_neighbours_on_the_grid(std::vector<WorkerNumber>& workers) const;
  void ask(const Victim& victim, uint32_t own_pass, uint32_t paths);
  void hear(const Victim& victim, const pb::Steal& steal, const pb::Response& response);
  Past& past_of(JobId job);

  const WorkerContext& context_;
  const JobLoader& loader_;
  const TileScheduler& scheduler_;
  std::function<void()> wake_;
  std::map<JobId, std::vector<WorkerNumber>> suggested_;
  std::map<JobId, Past> pasts_;
  FamiliarVictims familiar_;
  FormerPieces former_;
  std::map<Victim, Refusal> refusals_;
  std::set<Victim> being_asked_;
  Instant asked_at_;
  Alarm alarm_{context_.runtime, wake_};
  std::deque<Piece> in_hand_;
};

}  // namespace ferry
