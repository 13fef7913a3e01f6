#include "worker/tiles/tile_scheduler.h"

#include <gmock/gmock.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

constexpr JobId kScheduledJob = WorkerParts::kJob;

class TileSchedulerTest : public ::testing::Test {
 protected:
  // Asks for one piece, as a thief with nothing left of its own does.
  std::optional<Piece> steal(WorkerNumber thief, uint32_t before_pass = kNoPass,
                             float share_left = 0) {
    pb::Steal request;
    request.set_job(kScheduledJob);
    request.set_thief(thief);
    request.set_before_pass(before_pass);
    request.set_share_left(share_left);
    request.set_paths(1);
    const pb::Response response = scheduler_.serve(request);
    if (response.pieces().empty()) return std::nullopt;
    return Piece::from(response.pieces(0), 0);
  }

  void finish(const Piece& piece) {
    scheduler_.add(piece, keeper_.blank_sums(piece));
    world_.run_for(50ms);
  }

  void ask_to_yield(pb::TilePlan::Yield yield) {
    pb::JobPlan plan;
    plan.set_job(kScheduledJob);
    plan.set_amends_tiles(true);
    pb::TilePlan& tile = *plan.add_tiles();
    tile.set_duty(pb::TilePlan::FIRST);
    tile.set_partner(kNoWorker);
    tile.set_yield(yield);
    keeper_.keeper.apply(plan);
    scheduler_.review();
  }
  bool has_yielded() {
    pb::JobReport report;
    scheduler_.describe(kScheduledJob, report);
    return !report.yielded_tiles().empty();
  }

  World world_;
  WorkerParts keeper_{world_, 0};
  TileScheduler& scheduler_ = keeper_.scheduler;
};

TEST_F(TileSchedulerTest, GivesOutEveryPathOnceAndEachPassBeforeTheNext) {
  keeper_.trace(row_of_tiles(3, 64), {0, 2});
  std::vector<uint32_t> passes;
  std::map<uint32_t, uint64_t> paths;
  while (const std::optional<Piece> piece = scheduler_.take(kScheduledJob)) {
    passes.push_back(pass_of(piece->first_sample, 64));
    paths[piece->tile] += piece->paths(keeper_.shot);
    finish(*piece);
  }
  EXPECT_TRUE(std::ranges::is_sorted(passes));
  EXPECT_EQ(paths, (std::map<uint32_t, uint64_t>{{0, 32 * 32 * 64}, {2, 32 * 32 * 64}}));
  EXPECT_EQ(keeper_.keeper.progress(kScheduledJob, 2), 64);
}

TEST_F(TileSchedulerTest, ATileAdvancesOnlyInOrderAndOnlyByWholeUnits) {
  keeper_.trace(row_of_tiles(1, 16), {0});
  std::vector<Piece> pieces;
  while (const std::optional<Piece> piece = scheduler_.take(kScheduledJob))
    pieces.push_back(*piece);
  const Piece first = pieces.front();
  const Piece last = pieces.back();
  ASSERT_GT(last.top, 0) << "the last unit should have several pieces";
  for (const Piece& piece : std::span(pieces).subspan(1, pieces.size() - 2)) finish(piece);
  EXPECT_EQ(keeper_.keeper.progress(kScheduledJob, 0), 0);
  finish(first);
  world_.run_for(1s);
  EXPECT_EQ(keeper_.keeper.progress(kScheduledJob, 0), last.first_sample);
  finish(last);
  EXPECT_EQ(keeper_.keeper.progress(kScheduledJob, 0), 16);
}

TEST_F(TileSchedulerTest, AJobThatIsStoppedAgainAndAgainTracesNoFinishedPieceTwice) {
  uint64_t paths = 0;
  for (int turn = 0; turn < 100 && keeper_.keeper.progress(kScheduledJob, 0) < 64; ++turn) {
    keeper_.trace(row_of_tiles(1, 64), {0});
    const Piece piece = scheduler_.take(kScheduledJob).value();
    scheduler_.take(kScheduledJob);  // This one is still out when the job stops.
    paths += piece.paths(keeper_.shot);
    finish(piece);
    keeper_.loader.forget_job(kScheduledJob);
    scheduler_.review();
  }
  EXPECT_EQ(keeper_.keeper.progress(kScheduledJob, 0), 64);
  EXPECT_EQ(paths, 32 * 32 * 64);
}

TEST_F(TileSchedulerTest, LaterJobsCannotTakeAllTheRoomForUnitsFromTheFirst) {
  constexpr JobId kLater = 2 * kScheduledJob;
  WorkerParts small(world_, 1, 8 * kMegabyte);
  small.trace(row_of_tiles(4, 1), {0, 1, 2, 3});
  small.trace(row_of_tiles(4, 1), {0, 1, 2, 3}, {}, kLater);
  EXPECT_TRUE(small.scheduler.take(kLater)) << "the first job must not block the others";
  while (small.scheduler.take(kLater)) continue;
  EXPECT_TRUE(small.scheduler.take(kScheduledJob));
}

TEST_F(TileSchedulerTest, LaterJobsCannotTakeAllTheRoomForUnitsFromTheSecond) {
  constexpr JobId kSecond = 2 * kScheduledJob;
  constexpr JobId kThird = 3 * kScheduledJob;
  WorkerParts small(world_, 1, 8 * kMegabyte);
  small.trace(row_of_tiles(4, 1), {});  // The first job has nothing left at this keeper.
  small.trace(row_of_tiles(4, 1), {0, 1, 2, 3}, {}, kSecond);
  small.trace(row_of_tiles(4, 1), {0, 1, 2, 3}, {}, kThird);
  EXPECT_TRUE(small.scheduler.take(kThird)) << "the second job must not block the others";
  while (small.scheduler.take(kThird)) continue;
  EXPECT_TRUE(small.scheduler.take(kSecond));
}

TEST_F(TileSchedulerTest, AJobThatComesFirstHasRoomForAUnitAtOnce) {
  constexpr JobId kNext = 2 * kScheduledJob;
  WorkerParts small(world_, 1, 8 * kMegabyte);
  small.trace(row_of_tiles(4, 1), {0, 1, 2, 3});
  small.trace(row_of_tiles(4, 1), {0, 1, 2, 3}, {}, kNext);
  while (small.scheduler.take(kScheduledJob)) continue;
  ASSERT_FALSE(small.scheduler.take(kNext));
  std::ranges::reverse(small.context.cluster.lineup);
  EXPECT_TRUE(small.scheduler.take(kNext));
}

TEST_F(TileSchedulerTest, ThievesTakeFromTheFarEndOfThePatch) {
  keeper_.trace(row_of_tiles(4, 1), {0, 1, 2, 3});
  EXPECT_EQ(steal(1).value().tile, 3);
  EXPECT_EQ(scheduler_.take(kScheduledJob).value().tile, 0);
}

TEST_F(TileSchedulerTest, GivesOnlyToAThiefThatIsAheadAndIsUp) {
  keeper_.trace(row_of_tiles(4, 4), {0, 1, 2, 3});
  EXPECT_FALSE(steal(1, 0, 1)) << "it is in the same pass, with as much left";
  EXPECT_FALSE(steal(9));
  EXPECT_TRUE(steal(1, 1, 1)) << "it is in a later pass";
  EXPECT_TRUE(steal(1, 0, 0.5F)) << "it has less left";
}

TEST_F(TileSchedulerTest, APieceThatItsThiefNeverGotIsGivenOutAgain) {
  WorkerParts thief(world_, 1);
  keeper_.trace(row_of_tiles(1, 1), {0});
  const Piece lost = steal(1).value();
  world_.run_for(1100ms);
  EXPECT_FALSE(steal(2));
  scheduler_.review();
  world_.run_for(20ms);
  EXPECT_TRUE(steal(2).value().has_the_paths_of(lost));
}

TEST_F(TileSchedulerTest, APieceIsLeftToASoundThiefHoweverLongItsRaysTake) {
  WorkerParts thief(world_, 1);
  keeper_.trace(row_of_tiles(1, 1), {0});
  thief.trace(row_of_tiles(1, 1), {}, {0});
  for (int second = 0; second < 60; ++second) {
    thief.home.feed(1 << 30, std::array{WorkerParts::kJobNumber});
    world_.run_for(1s);
    scheduler_.review();
    ASSERT_FALSE(steal(2));
  }
}

TEST_F(TileSchedulerTest, CutsPiecesToTheSameTimeWhateverTheirPathsCost) {
  keeper_.trace(row_of_tiles(1, 4), {0});
  finish(scheduler_.take(kScheduledJob).value());
  scheduler_.note_turn(kScheduledJob, 1000, 100'000, 200ms);
  EXPECT_EQ(scheduler_.take(kScheduledJob).value().paths(keeper_.shot), 96);
  for (int turn = 0; turn < 30; ++turn) scheduler_.note_turn(kScheduledJob, 1000, 10'000, 25ms);
  EXPECT_EQ(scheduler_.take(kScheduledJob).value().paths(keeper_.shot), 768);
}

TEST_F(TileSchedulerTest, GivesAClaimedPieceWithTheRowsThatItHadAndTheRestAroundIt) {
  keeper_.trace(row_of_tiles(1, 1), {0});
  pb::Steal request;
  request.set_job(kScheduledJob);
  request.set_thief(1);
  const Piece claim{.job = kScheduledJob, .top = 5, .rows = 3};
  claim.write(*request.add_claims());
  EXPECT_TRUE(Piece::from(scheduler_.serve(request).pieces().at(0), 0).has_the_paths_of(claim));
  EXPECT_TRUE(scheduler_.serve(request).pieces().empty());
  finish(claim);
  uint32_t rows = claim.rows;
  while (const std::optional<Piece> piece = scheduler_.take(kScheduledJob)) {
    rows += piece->rows;
    finish(*piece);
  }
  EXPECT_EQ(rows, kTileSide);
  EXPECT_EQ(keeper_.keeper.progress(kScheduledJob, 0), 1);
}

TEST_F(TileSchedulerTest, ARelievedThiefsPieceIsGivenOutAgainAndCountsOnce) {
  keeper_.trace(row_of_tiles(1, 1), {0});
  const Piece stolen = steal(1).value();
  world_.run_for(200ms);
  EXPECT_FALSE(steal(2));
  keeper_.context.cluster.live_workers[1].is_relieved = true;
  EXPECT_FALSE(steal(1)) << "the slow thief would be no faster a second time";
  const Piece again = steal(2).value();
  EXPECT_EQ(keeper_.stats.counters(1).speculated_paths, stolen.paths(keeper_.shot));
  scheduler_.add(again, keeper_.blank_sums(again));
  EXPECT_FALSE(scheduler_.wants(stolen));
}

TEST_F(TileSchedulerTest, YieldsATileOnceItsOpenUnitsAreOnDiskAndOpensNoMore) {
  keeper_.trace(row_of_tiles(1, 16), {0});
  const Piece out = scheduler_.take(kScheduledJob).value();
  ask_to_yield(pb::TilePlan::FINISH);
  world_.run_for(1min);
  EXPECT_FALSE(scheduler_.take(kScheduledJob));
  EXPECT_FALSE(steal(1));
  scheduler_.add(out, keeper_.blank_sums(out));
  EXPECT_FALSE(has_yielded());
  world_.run_for(1s);
  EXPECT_TRUE(has_yielded());
  EXPECT_EQ(keeper_.keeper.progress(kScheduledJob, 0), 1);

  ask_to_yield(pb::TilePlan::KEEP);
  EXPECT_FALSE(has_yielded());
  EXPECT_TRUE(scheduler_.take(kScheduledJob));
}

TEST_F(TileSchedulerTest, AThiefMayRaceAStragglerForItsOwnPiece) {
  keeper_.trace(row_of_tiles(1, 16), {0});
  const Piece own = scheduler_.take(kScheduledJob).value();
  ask_to_yield(pb::TilePlan::HURRY);
  EXPECT_FALSE(scheduler_.take(kScheduledJob));
  const Piece stolen = steal(1).value();
  EXPECT_TRUE(stolen.has_the_paths_of(own));
  finish(stolen);
  finish(own);
  EXPECT_EQ(keeper_.stats.counters(1).discarded_paths, own.paths(keeper_.shot));
}

TEST_F(TileSchedulerTest, KeepsAStoppedJobsPiecesForTheirFormerHomeButNotForLong) {
  keeper_.trace(row_of_tiles(2, 1), {0, 1});
  while (steal(1)) continue;
  keeper_.loader.forget_job(kScheduledJob);
  scheduler_.review();
  world_.run_for(1min);
  keeper_.trace(keeper_.shot, {0, 1});
  EXPECT_FALSE(scheduler_.take(kScheduledJob));
  EXPECT_FALSE(steal(2));
  EXPECT_TRUE(steal(1));
  world_.run_for(1s);
  EXPECT_TRUE(steal(2));
}

TEST_F(TileSchedulerTest, ADeadThiefsPieceIsFreeAtOnce) {
  keeper_.trace(row_of_tiles(1, 1), {0});
  ASSERT_TRUE(steal(1));
  scheduler_.review();
  EXPECT_FALSE(scheduler_.take(kScheduledJob));
  keeper_.context.cluster.live_workers.erase(1);
  scheduler_.review();
  EXPECT_TRUE(scheduler_.take(kScheduledJob));
}

TEST_F(TileSchedulerTest, ATileThatLosesItsStateIsTracedAgainPastAUnitThatIsCommitting) {
  keeper_.trace(row_of_tiles(1, 8), {0});
  finish(scheduler_.take(kScheduledJob).value());
  scheduler_.note_turn(kScheduledJob, 1024, 1024, 1ms);  // So that a piece is a whole unit.
  const Piece second = scheduler_.take(kScheduledJob).value();
  scheduler_.add(second, keeper_.blank_sums(second));
  keeper_.keeper.forget_job(kScheduledJob);
  keeper_.trace(row_of_tiles(1, 8), {0});

  std::vector<Piece> again;
  while (const std::optional<Piece> piece = scheduler_.take(kScheduledJob)) again.push_back(*piece);
  EXPECT_EQ(again.front().first_sample, 0);
  EXPECT_EQ(std::ranges::count(again, second.first_sample, &Piece::first_sample), 0);
  for (const Piece& piece : again) finish(piece);
  scheduler_.review();
  while (const std::optional<Piece> piece = scheduler_.take(kScheduledJob)) finish(*piece);
  EXPECT_EQ(keeper_.keeper.progress(kScheduledJob, 0), 8);
}

TEST_F(TileSchedulerTest, AnAmendmentToALargePatchActsAtOnceThoughFewTilesAreReviewed) {
  std::vector<uint32_t> tiles(10'000);
  std::iota(tiles.begin(), tiles.end(), 0);
  keeper_.trace({.width = 100 * kTileSide, .height = 100 * kTileSide, .samples = 1}, tiles);
  pb::JobPlan plan;
  plan.set_job(kScheduledJob);
  plan.set_amends_tiles(true);
  pb::TilePlan& last = *plan.add_tiles();
  last.set_tile(tiles.back());
  last.set_duty(pb::TilePlan::FIRST);
  last.set_yield(pb::TilePlan::FINISH);
  keeper_.keeper.apply(plan);
  scheduler_.review();
  EXPECT_TRUE(has_yielded());
  EXPECT_EQ(scheduler_.paths_left(kScheduledJob), (tiles.size() - 1) * kTileSide * kTileSide);
  EXPECT_LT(keeper_.keeper.take_tiles_to_review(kScheduledJob).size(), tiles.size() / 10);
}

TEST_F(TileSchedulerTest, GivesOutATileOnceThoughThePlanListsItTwice) {
  keeper_.trace(row_of_tiles(1, 1), {0, 0});
  EXPECT_TRUE(scheduler_.take(kScheduledJob));
  EXPECT_FALSE(scheduler_.take(kScheduledJob));
}

}  // namespace
}  // namespace ferry::testing
