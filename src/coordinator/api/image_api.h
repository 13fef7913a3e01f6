#pragma once

#include "coordinator/api/tile_reader.h"
#include "coordinator/jobs/job_board.h"

namespace ferry {

// Gets a job's pixels from their keepers for a client: as states, as proofs, or as a band of the
// EXR. Every tile is at its recorded count. The leader keeps none of them, and develops none on its
// loop. To be asked only after a linearizable read.
class ImageApi {
 public:
  ImageApi(LeaderContext& context, const Membership& membership, SceneLibrary& library,
           JobBoard& board);

  void send_states(const pb::TilesRequest& request, const Reply& reply);
  void send_proofs(const pb::ProofsRequest& request, const Reply& reply);
  void send_band(const pb::BandRequest& request, const Reply& reply);

 private:
  struct Gathering;
  struct Band;

  void gather(const std::shared_ptr<Gathering>& gathering);
  void ask_for_tiles(WorkerNumber worker, pb::ReadTiles request,
                     const std::shared_ptr<Gathering>& gathering);
  void develop_band(const std::shared_ptr<Band>& band, uint32_t first_tile, const Reply& reply);

  LeaderContext& context_;
  const Membership& membership_;
  SceneLibrary& library_;
  JobBoard& board_;
  TileReader tiles_;
  std::vector<std::weak_ptr<Band>> bands_;  // Being developed.
  Lifetime lifetime_;
};

}  // namespace ferry
