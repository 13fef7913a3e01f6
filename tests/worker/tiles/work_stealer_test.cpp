#include "worker/tiles/work_stealer.h"

#include <gmock/gmock.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

constexpr JobId kStolenJob = WorkerParts::kJob;
constexpr uint64_t kWindow = 1 << 20;

// Worker 0 has a tile to trace, worker 1 has none, and worker 2 steals.
class WorkStealerTest : public ::testing::Test {
 protected:
  WorkStealerTest() {
    busy_.trace(row_of_tiles(1, 1), {0});
    idle_.trace(row_of_tiles(1, 1), {});
  }

  // Looks for work every millisecond, as a home with nothing to do might.
  void look_for(Duration duration, uint32_t own_pass = kNoPass) {
    for (; duration > 0ms; duration -= 1ms) {
      thief_.stealer.look_for_work(std::array{WorkRank{kStolenJob, own_pass}}, kWindow);
      world_.run_for(1ms);
    }
  }

  World world_;
  WorkerParts busy_{world_, 0};
  WorkerParts idle_{world_, 1};
  WorkerParts thief_{world_, 2};
};

TEST_F(WorkStealerTest, PassesOverAKeeperThatRefusesAndReturnsTheSumsToTheOneThatGave) {
  thief_.trace(row_of_tiles(1, 1), {}, {1, 0});
  look_for(20ms);
  EXPECT_EQ(idle_.steals_heard, 1);
  const Piece piece = thief_.stealer.take().value();
  thief_.stealer.give_back(piece, thief_.blank_sums(piece));
  world_.run_for(100ms);
  EXPECT_EQ(busy_.keeper.progress(kStolenJob, 0), 1);
}

TEST_F(WorkStealerTest, AsksAKeeperThatKeepsRefusingLessAndLessOften) {
  idle_.loader.forget_job(kStolenJob);  // For all that the thief knows, it is still loading.
  busy_.loader.forget_job(kStolenJob);
  thief_.trace(row_of_tiles(1, 1), {}, {1});
  look_for(1s);
  const size_t at_first = idle_.steals_heard;
  look_for(1s);
  EXPECT_LT(at_first, 20);
  EXPECT_GT(idle_.steals_heard, at_first);
  EXPECT_LT(idle_.steals_heard - at_first, at_first / 2);
}

TEST_F(WorkStealerTest, SeldomAsksAKeeperThatHasRunOut) {
  busy_.loader.forget_job(kStolenJob);
  thief_.trace(row_of_tiles(1, 1), {}, {1});
  look_for(1s);
  EXPECT_EQ(idle_.steals_heard, 2);
}

TEST_F(WorkStealerTest, WithNoWorkOfItsOwnFindsAKeeperThatTheLeaderDidNotSuggest) {
  thief_.trace(row_of_tiles(1, 1), {}, {1});
  look_for(20ms, kLastPass);
  EXPECT_FALSE(thief_.stealer.take());
  look_for(20ms);
  EXPECT_TRUE(thief_.stealer.take());
}

TEST_F(WorkStealerTest, StealsNothingWhileItsOwnTilesLackTheirFirstSample) {
  thief_.trace(row_of_tiles(1, 1), {}, {0});
  look_for(100ms, 0);
  EXPECT_EQ(busy_.steals_heard, 0);
}

TEST_F(WorkStealerTest, UnderNewLightsClaimsThePieceThatItHadBefore) {
  constexpr JobId kFirst = 2 * kStolenJob;
  constexpr JobId kRelit = 3 * kStolenJob;
  constexpr JobId kReseeded = 4 * kStolenJob;
  Shot shot = row_of_tiles(3, 1);
  // Left to itself, a keeper gives a thief the last of its tiles.
  const auto steal = [&](JobId job, const std::vector<uint32_t>& tiles) {
    busy_.trace(shot, tiles, {}, job);
    thief_.trace(shot, {}, {0}, job);
    thief_.stealer.look_for_work(std::array{WorkRank{job}}, kWindow);
    world_.run_for(50ms);
    return thief_.stealer.take().value().tile;
  };
  EXPECT_EQ(steal(kFirst, {1}), 1);
  shot.lights = {{"sky", EnvironmentLight{}}};
  EXPECT_EQ(steal(kRelit, {0, 1, 2}), 1);
  ++shot.seed;
  EXPECT_NE(steal(kReseeded, {0, 1, 2}), 1);
}

TEST_F(WorkStealerTest, KeepsItsClaimsUntilTheirKeeperHasLoadedTheJob) {
  constexpr JobId kFirst = 2 * kStolenJob;
  constexpr JobId kRelit = 3 * kStolenJob;
  Shot shot = row_of_tiles(3, 1);
  const auto look = [&](JobId job) {
    for (int time = 0; time < 5; ++time) {
      thief_.stealer.look_for_work(std::array{WorkRank{job}}, kWindow);
      world_.run_for(50ms);
    }
    return thief_.stealer.take();
  };
  busy_.trace(shot, {1}, {}, kFirst);
  thief_.trace(shot, {}, {0}, kFirst);
  ASSERT_TRUE(look(kFirst));
  shot.lights = {{"sky", EnvironmentLight{}}};
  thief_.trace(shot, {}, {0}, kRelit);
  ASSERT_FALSE(look(kRelit));
  busy_.trace(shot, {0, 1, 2}, {}, kRelit);
  EXPECT_EQ(look(kRelit).value().tile, 1);
}

TEST(WorkStealer, ATinyHomeStealsNoMoreThanItsWindowHolds) {
  World world;
  WorkerParts keeper(world, 0, 512 * kKilobyte);
  WorkerParts thief(world, 1, 512 * kKilobyte);
  keeper.trace(row_of_tiles(2, 1), {0, 1});
  thief.trace(row_of_tiles(2, 1), {}, {0});
  thief.home.feed(1 << 30, std::array{WorkerParts::kJobNumber});
  world.run_for(50ms);
  EXPECT_EQ(keeper.stats.counters(1).stolen_paths, kTileSide) << "one row is the least piece";
}

TEST_F(WorkStealerTest, DropsThePiecesOfAKeeperThatHasDied) {
  thief_.trace(row_of_tiles(1, 1), {}, {0});
  look_for(20ms);
  ASSERT_GT(busy_.stats.counters(1).stolen_paths, 0);
  thief_.context.cluster.live_workers.erase(0);
  thief_.stealer.review();
  EXPECT_FALSE(thief_.stealer.take());
}

}  // namespace
}  // namespace ferry::testing
