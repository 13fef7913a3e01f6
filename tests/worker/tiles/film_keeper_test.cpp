#include "worker/tiles/film_keeper.h"

#include <gmock/gmock.h>

#include "simulator/disk.h"
#include "simulator/network.h"

namespace ferry::simulator {
namespace {

constexpr JobId kJob = 7;

class FilmKeeperTest : public ::testing::Test {
 protected:
  Timeline timeline{1, false};
  const Hardware hardware{};
  Network network;
  Ledger ledger{timeline};
  SimulatedDisk disk{timeline, ledger, 0};
  Process process{timeline, hardware, 0, [](const std::string&) {}, &disk.latency};
  SimulatedTransport transport{timeline, network, process, "worker"};
  BlobStore blobs{disk};
  Endpoint endpoint{process, transport, {}};
  const WorkerOptions options{};
  WorkerContext context{options, process, endpoint, blobs, {kGigabyte, 1}};
  FilmKeeper keeper{context, disk, [](JobId) {}};
};

TEST_F(FilmKeeperTest, ReachesAGoalWhenItsLastTileHasItsFirstOrFinalStateOnDisk) {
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

TEST_F(FilmKeeperTest, FetchesItsOwnTilesFirstAndTheRecordedStateBesideALaterOne) {
  std::vector<uint32_t> asked;
  SimulatedTransport port{timeline, network, process, "source"};
  const Endpoint source{process, port, {[&](const pb::Request& request, const Endpoint::Respond&) {
                          std::ranges::copy(request.read_tiles().tiles(),
                                            std::back_inserter(asked));
                        }}};
  context.cluster.set_live_workers({{1, {"source"}}});
  pb::JobPlan plan;
  plan.set_job(kJob);
  for (const uint32_t tile : {0, 1}) plan.add_tiles()->set_tile(tile);
  keeper.apply(plan);
  keeper.receive(encode_tile_state({kJob, 1, 8}, TileSums({0, 0, 2, 2}, 3)));
  for (pb::TilePlan& tile : *plan.mutable_tiles()) {
    tile.set_duty(tile.tile() == 1 ? pb::TilePlan::FIRST : pb::TilePlan::SECOND);
    tile.set_recorded(4);
    tile.set_best(4);
    tile.set_source(1);
  }
  keeper.apply(plan);
  while (asked.empty()) timeline.step();
  EXPECT_THAT(asked, ::testing::ElementsAre(1, 0));
}

TEST_F(FilmKeeperTest, AnswersForAFewLargeStatesAndSaysHowManyAreLeft) {
  pb::JobPlan plan;
  plan.set_job(kJob);
  pb::ReadTiles request;
  request.set_job(kJob);
  for (uint32_t tile = 0; tile < 10; ++tile) {
    plan.add_tiles()->set_tile(tile);
    request.add_tiles(tile);
    request.add_samples(1);
  }
  keeper.apply(plan);
  TileSums sums({0, 0, 32, 32}, FilmLayout::kMaxChannels);
  std::ranges::fill(sums.sums(), (Sum{1} << 80) - 1);
  for (const uint32_t tile : request.tiles()) {
    keeper.receive(encode_tile_state({kJob, tile, 1}, sums));
    while (keeper.store().unsynced_bytes() > 0) timeline.step();
  }

  std::optional<pb::Response> answer;
  keeper.serve(request, [&](pb::Response response) { answer = std::move(response); });
  while (!answer) timeline.step();
  EXPECT_LE(answer->ByteSizeLong(), 4 * kMegabyte);
  EXPECT_GT(answer->states_size(), 0);
  EXPECT_EQ(answer->states_size() + answer->tiles_left(), 10);
}

TEST_F(FilmKeeperTest, AnswersForFewerStatesWhileItsDiskIsSlow) {
  pb::JobPlan plan;
  plan.set_job(kJob);
  pb::ReadTiles request;
  request.set_job(kJob);
  for (uint32_t tile = 0; tile < 64; ++tile) {
    plan.add_tiles()->set_tile(tile);
    request.add_tiles(tile);
    request.add_samples(1);
  }
  keeper.apply(plan);
  for (const uint32_t tile : request.tiles())
    keeper.receive(encode_tile_state({kJob, tile, 1}, TileSums({0, 0, 2, 2}, 3)));
  while (keeper.store().unsynced_bytes() > 0) timeline.step();
  const auto ask = [&] {
    std::optional<pb::Response> answer;
    keeper.serve(request, [&](pb::Response response) { answer = std::move(response); });
    while (!answer) timeline.step();
    EXPECT_EQ(answer->states_size() + answer->tiles_left(), 64);
    return answer->states_size();
  };

  disk.latency.set_delay(400ms);
  ask();
  const Instant began = process.now();
  EXPECT_GT(ask(), 0);
  EXPECT_LT(process.now() - began, 2s);

  disk.latency.set_delay({});
  ask();
  EXPECT_EQ(ask(), 64);
}

}  // namespace
}  // namespace ferry::simulator
