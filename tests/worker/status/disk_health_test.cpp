#include "worker/status/disk_health.h"

#include <gtest/gtest.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

void set_peers(WorkerContext& context, WorkerNumber workers) {
  std::map<WorkerNumber, ClusterView::Peer> peers;
  for (WorkerNumber peer = 0; peer < workers; ++peer) peers[peer] = {WorkerParts::address_of(peer)};
  context.cluster.set_live_workers(peers);
}

// Returns the share of the time for which an idle worker has a call waiting for its slow disk.
double share_spent_on_probes(WorkerNumber workers) {
  World world;
  WorkerParts worker(world, 1);
  simulator::Process process(
      world.timeline, world.hardware, 0, [](const std::string&) {}, &worker.disk.latency);
  WorkerContext context{worker.options, process, worker.endpoint, worker.blobs, {kGigabyte, 1}};
  set_peers(context, workers);
  const DiskHealth health(context, worker.disk, worker.keeper.store());
  worker.disk.latency.set_delay(1s);

  constexpr int kLooks = 3000;
  int busy = 0;
  for (int look = 0; look < kLooks; ++look) {
    world.run_for(100ms);
    busy += worker.disk.longest_wait() > 0s ? 1 : 0;
  }
  worker.disk.latency.forget_tasks();
  return static_cast<double>(busy) / kLooks;
}

TEST(DiskHealth, TheWorkersOfABigFarmLeaveASlowDiskAloneForMostOfTheTime) {
  EXPECT_GT(share_spent_on_probes(10), 0.5);
  EXPECT_LT(share_spent_on_probes(1000), 0.3);
  EXPECT_GT(share_spent_on_probes(1000), 0.1);
}

TEST(DiskHealth, AWorkerThatWakesFromAPauseReportsOnlyAWaitThatHasGoneOn) {
  for (const bool thaws : {true, false}) {
    World world;
    WorkerParts worker(world, 1);
    simulator::Process process(
        world.timeline, world.hardware, 0, [](const std::string&) {}, &worker.disk.latency);
    WorkerContext context{worker.options, process, worker.endpoint, worker.blobs, {kGigabyte, 1}};
    DiskHealth health(context, worker.disk, worker.keeper.store());
    worker.disk.latency.hang(simulator::DiskLatency::Hang::kEverything);
    world.run_for(20s);
    process.pause();
    if (thaws) worker.disk.latency.thaw();
    world.run_for(30s);
    pb::Heartbeat heartbeat;
    health.describe(heartbeat);
    EXPECT_EQ(1ms * heartbeat.recent_disk_wait_ms() < kLeastDiskTimeout, thaws);
    worker.disk.latency.forget_tasks();
  }
}

TEST(DiskHealth, ASlowDiskIsNeverReportedAsPromptWhileItRests) {
  World world;
  WorkerParts worker(world, 1);
  simulator::Process process(
      world.timeline, world.hardware, 0, [](const std::string&) {}, &worker.disk.latency);
  WorkerContext context{worker.options, process, worker.endpoint, worker.blobs, {kGigabyte, 1}};
  set_peers(context, 1000);
  DiskHealth health(context, worker.disk, worker.keeper.store());
  worker.disk.latency.set_delay(3s);
  world.run_for(60s);

  int seems_prompt = 0;
  for (int look = 0; look < 60; ++look) {
    world.run_for(1s);
    pb::Heartbeat heartbeat;
    health.describe(heartbeat);
    if (!heartbeat.disk_rests() && heartbeat.recent_disk_wait_ms() == 0) ++seems_prompt;
  }
  EXPECT_LT(seems_prompt, 10) << "which allows for the moment before each trial";
  worker.disk.latency.forget_tasks();
}

class SharedDamage : public ::testing::Test {
 protected:
  SharedDamage() {
    const TileSums sums({0, 0, 4, 4}, 4);
    tiles_.put(name_, std::make_shared<Bytes>(encode_tile_state(name_, sums)));
    world_.run_for(2s);
    while (worker_.blobs.scrub()) continue;
    worker_.disk.corrupt(1);
  }

  World world_;
  WorkerParts worker_{world_, 1};
  TileStore& tiles_ = worker_.keeper.store();
  const TileStateName name_{7, 0, 1};
  DiskHealth health_{worker_.context, worker_.disk, tiles_};
};

TEST_F(SharedDamage, ADamagedTileHasTheBlobsVerified) {
  world_.run_for(2s);
  ASSERT_FALSE(worker_.blobs.has_untried_blobs());
  tiles_.get(name_, [](const TileStore::State&) {});
  world_.run_for(2s);
  ASSERT_FALSE(tiles_.has(name_));
  EXPECT_TRUE(worker_.blobs.has_untried_blobs());
}

TEST_F(SharedDamage, ADamagedBlobHasTheTilesVerified) {
  world_.run_for(2s);
  ASSERT_TRUE(tiles_.has(name_));
  worker_.blobs.doubt(worker_.scene.index->id());
  world_.run_for(2s);
  EXPECT_FALSE(tiles_.has(name_));
}

}  // namespace
}  // namespace ferry::testing
