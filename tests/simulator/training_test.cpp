// What the training of a light cache needs of the workers, and what it leaves on them.

#include <gmock/gmock.h>

#include "protocol/stages.h"
#include "shading/shot/shot_json.h"
#include "simulator/cramped_farm.h"

namespace ferry::simulator {
namespace {

class CachedFarm : public CalmFarm {
 protected:
  CachedFarm() : CalmFarm(on_a_grid()) {}

  static Scenario on_a_grid() {
    Scenario grid = scenario();
    grid.workers = 7;
    grid.relays = true;
    return grid;
  }

  Artist& order_cached() {
    BlobShelf none;
    Shot shot = fixed_shot(0, none);
    // From farther off, too many paths reach the sky for a cache to pay.
    shot.camera.position.y = 2;
    shot.camera.position.z = 3;
    shot.camera.fov = 20;
    shot.light_cache = LightCacheMode::kOn;
    shot.light_cache_paths = 1 << 14;
    shot.samples = 64;
    return place(orders_.emplace_back("ann/0", toy_scenes().front(), shot));
  }
  const Bytes& cache() const { return *orders_.front().reference.light_cache(); }
  std::vector<Machine*> holders_of(Ledger::Item item) {
    std::vector<Machine*> holders;
    for (uint32_t disk = 0; disk < farm_.machines().size(); ++disk) {
      Machine& machine = farm_.machines()[disk];
      if (!machine.gone && farm_.has(disk, item)) holders.push_back(&machine);
    }
    return holders;
  }
  std::vector<Machine*> holders_of_the_cache() {
    return holders_of(Ledger::blob(BlobId::of(cache())));
  }
  std::vector<Machine*> holders_of_a_training_tile() {
    return holders_of(Ledger::tile_state(training_number(job_.job()), 0, 1));
  }
  void expect_the_references_cache() {
    EXPECT_TRUE(orders_.front().reference.ends_paths_in_its_cache());
    EXPECT_EQ(job_.light_cache().id(), BlobId::of(cache()).hex());
  }
};

TEST_F(CachedFarm, KeepsTwoCopiesOfTheCacheAndNoneOfItsTraining) {
  const Artist& artist = order_cached();
  ASSERT_TRUE(run_until([&] { return !holders_of_a_training_tile().empty(); }, 60s));
  EXPECT_EQ(holders_of_a_training_tile().size(), 1);
  EXPECT_TRUE(finishes(artist, 120s));
  expect_the_references_cache();
  run_for(2s);
  EXPECT_EQ(holders_of_a_training_tile().size(), 0);
  run_for(60s);
  EXPECT_EQ(holders_of_the_cache().size(), 2);
}

TEST_F(CachedFarm, GoesOnIfTheMakerIsLostAsSoonAsItHasSavedTheCache) {
  const Artist& artist = order_cached();
  ASSERT_TRUE(timeline_.run_until([&] { return !holders_of_the_cache().empty(); }, 60s, 100us));
  farm_.lose(*holders_of_the_cache().front());
  EXPECT_TRUE(finishes(artist, 120s));
  expect_the_references_cache();
}

TEST_F(CachedFarm, TracesAgainTheTilesOfADiskThatHangs) {
  const Artist& artist = order_cached();
  ASSERT_TRUE(run_until([&] { return !holders_of_a_training_tile().empty(); }, 60s));
  ASSERT_TRUE(holders_of_the_cache().empty());
  holders_of_a_training_tile().front()->disk.latency.hang(DiskLatency::Hang::kEverything);
  EXPECT_TRUE(finishes(artist, 120s));
  expect_the_references_cache();
}

class RoomToTrain : public Room {
 protected:
  // One tile, of a frame whose training counts as a megabyte for every 16,384 paths.
  pb::ApiRequest crop(uint32_t paths) {
    Shot shot{.width = 4 * kTileSide, .height = 4 * kTileSide, .samples = 2, .bounces = 2};
    shot.crop = PixelRect{0, 0, kTileSide, kTileSide};
    shot.camera.position = {0, 1000, 0};
    shot.camera.look_at = {1000, 2000, 0};
    shot.lights.push_back({"sky", EnvironmentLight{}});
    shot.light_cache = LightCacheMode::kOn;
    shot.light_cache_paths = paths;
    pb::ApiRequest request = frame(1);
    request.mutable_submit()->set_shot(shot_to_json(shot));
    return request;
  }
};

TEST_F(RoomToTrain, ATrainingThatCanNeverFitIsBadInput) {
  leave_room_on_all(10 * kMegabyte);
  const pb::ApiResponse answer = offer(crop(1 << 22));
  EXPECT_EQ(answer.status(), pb::ApiResponse::BAD_INPUT);
  EXPECT_THAT(answer.message(), ::testing::HasSubstr("light_cache_paths"));
}

TEST_F(RoomToTrain, AcceptedTrainingsKeepTheirRoomAndEnd) {
  leave_room_on_all(10 * kMegabyte);
  std::vector<uint32_t> accepted;
  while (accepted.size() < 6) {
    const uint32_t number = offer_paused(crop(1 << 18));
    if (number == 0) break;
    accepted.push_back(number);
  }
  ASSERT_THAT(accepted.size(), ::testing::AnyOf(1, 2)) << "each takes 16 MB of the 40";
  const pb::ApiResponse refusal = offer(frame(8));
  EXPECT_EQ(refusal.status(), pb::ApiResponse::REFUSED_FOR_NOW);
  EXPECT_LE(refusal.retry_after_seconds(), 60) << "the room is not kept for as long as an image";
  for (const uint32_t number : accepted) set_paused(number, false);
  for (const uint32_t number : accepted) EXPECT_TRUE(is_done_within(number, 120s));
  run_for(10s);
  EXPECT_NE(offer_paused(frame(8)), 0) << "a finished job holds no room for its training";
}

}  // namespace
}  // namespace ferry::simulator
