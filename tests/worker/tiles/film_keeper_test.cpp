#include "worker/tiles/film_keeper.h"

#include <gmock/gmock.h>

#include "simulator/disk.h"
#include "simulator/network.h"

namespace ferry::simulator {
namespace {

TEST(FilmKeeper, ReachesAGoalWhenItsLastTileHasItsFirstOrFinalStateOnDisk) {
  constexpr JobId kJob = 7;
  Timeline timeline(1, false);
  const Hardware hardware;
  Network network;
  Process process(timeline, hardware, 0, [](const std::string&) {});
  SimulatedTransport transport(timeline, network, process, "worker");
  Ledger ledger(timeline);
  SimulatedDisk disk(timeline, ledger, 0);
  BlobStore blobs(disk);
  Endpoint endpoint(process, transport, {});
  const WorkerOptions options;
  WorkerContext context{options, process, endpoint, blobs, {kGigabyte, 1}};
  FilmKeeper keeper(context, disk, [](JobId) {});

  pb::JobPlan plan;
  plan.set_job(kJob);
  plan.set_tracing(true);
  plan.set_samples(8);
  for (const uint32_t tile : {0, 1}) {
    plan.add_tiles()->set_tile(tile);
    plan.mutable_tiles()->rbegin()->set_duty(pb::TilePlan::SECOND);
  }
  keeper.apply(plan);

  std::vector<bool> reached;
  for (const uint32_t samples : {1, 4, 8}) {
    for (const uint32_t tile : {0, 1}) {
      keeper.receive(encode_tile_state({kJob, tile, samples}, TileSums({0, 0, 2, 2}, 3)));
      EXPECT_FALSE(keeper.has_reached_a_goal(kJob));
      while (keeper.store().unsynced_bytes() > 0) timeline.step();
      reached.push_back(keeper.has_reached_a_goal(kJob));
    }
  }
  EXPECT_THAT(reached, ::testing::ElementsAre(false, true, false, false, false, true));
}

}  // namespace
}  // namespace ferry::simulator
