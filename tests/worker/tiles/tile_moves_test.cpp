#include "worker/tiles/tile_moves.h"

#include <gmock/gmock.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

constexpr JobId kJob = WorkerParts::kJob;
constexpr uint32_t kSamples = 64;

class TileMovesTest : public ::testing::Test {
 protected:
  TileMovesTest() {
    first_.trace(row_of_tiles(1, kSamples), {0});
    second_.trace(first_.shot, {});
    small_.trace(first_.shot, {});
  }

  static void take_away(WorkerParts& former) { former.trace(former.shot, {}); }
  void give(WorkerParts& next, const WorkerParts& former) {
    formers_.insert(former.context.cluster.number);
    formers_.erase(next.context.cluster.number);
    pb::JobPlan plan;
    plan.set_job(kJob);
    pb::TilePlan& tile = *plan.add_tiles();
    tile.set_duty(pb::TilePlan::FIRST);
    tile.set_partner(kNoWorker);
    tile.mutable_formers()->Add(formers_.begin(), formers_.end());
    next.keeper.apply(plan);
    next.scheduler.review();
  }
  void move(WorkerParts& former, WorkerParts& next) {
    take_away(former);
    give(next, former);
    world_.run_for(100ms);
  }

  static std::vector<Piece> take_all(WorkerParts& keeper) {
    std::vector<Piece> pieces;
    while (const std::optional<Piece> piece = keeper.scheduler.take(kJob)) pieces.push_back(*piece);
    return pieces;
  }
  // Each sample adds its row's number to its pixel, and sees an object with that number.
  void finish(WorkerParts& home, std::span<const Piece> pieces) {
    for (const Piece& piece : pieces) {
      ASSERT_TRUE(home.scheduler.wants(piece));
      home.scheduler.add(piece, sums_of(piece, piece.samples(home.shot)));
    }
    world_.run_for(200ms);
  }
  TileSums sums_of(const Piece& piece, uint32_t samples) const {
    TileSums sums = first_.blank_sums(piece);
    for (uint32_t row = piece.top; row < piece.top + piece.rows; ++row) {
      const Pixel pixel{3, static_cast<uint16_t>(row)};
      *sums.at(pixel) = Sum{row} * samples;
      sums.mattes().add({pixel, row + 1, samples});
    }
    return sums;
  }
  void expect_whole_tile_on(WorkerParts& keeper) {
    const TileStateName name{kJob, 0, kSamples};
    TileStore::State state;
    world_.run_for(1s);
    keeper.keeper.store().get(name, [&](const TileStore::State& found) { state = found; });
    world_.run_for(1s);
    ASSERT_TRUE(state);
    EXPECT_EQ(*state, encode_tile_state(name, sums_of({.rows = kTileSide}, kSamples)));
  }

  std::set<WorkerNumber> formers_;
  World world_;
  WorkerParts first_{world_, 0};
  WorkerParts second_{world_, 1};
  WorkerParts small_{world_, 2, 48 * kMegabyte};
};

TEST_F(TileMovesTest, NeitherFinishedPiecesNorThoseThatAreOutAreTracedAgain) {
  std::array<std::vector<Piece>, 2> halves;
  for (size_t count = 0; const Piece& piece : take_all(first_))
    halves[count++ % 2].push_back(piece);
  finish(first_, halves[1]);
  move(first_, second_);
  EXPECT_FALSE(second_.scheduler.take(kJob));
  finish(first_, halves[0]);
  expect_whole_tile_on(second_);
}

TEST_F(TileMovesTest, WorkFollowsATileThatMovesOnAndComesBack) {
  const std::vector<Piece> pieces = take_all(first_);
  for (int round = 0; round < 2; ++round) {
    move(first_, second_);
    move(second_, first_);
  }
  move(first_, second_);
  EXPECT_FALSE(second_.scheduler.take(kJob));
  finish(first_, pieces);
  expect_whole_tile_on(second_);
}

TEST_F(TileMovesTest, WorkPassesOverAKeeperThatMissedItsPlanToOneThatCutsLargerPieces) {
  move(first_, small_);
  const std::vector<Piece> pieces = take_all(small_);
  move(small_, second_);
  const std::vector<Piece> rest = take_all(second_);
  for (const Piece& piece : rest) EXPECT_GT(piece.first_sample, pieces.back().first_sample);
  ASSERT_LT(pieces.back().paths(small_.shot), 4096);
  finish(small_, pieces);
  finish(second_, rest);
  expect_whole_tile_on(second_);
}

TEST_F(TileMovesTest, AKeeperThatIsAskedBeforeItsPlanComesStartsNothingAfresh) {
  const std::vector<Piece> pieces = take_all(first_);
  give(second_, first_);
  world_.run_for(100ms);
  first_.scheduler.review();
  EXPECT_FALSE(first_.scheduler.take(kJob));
  finish(first_, pieces);
  expect_whole_tile_on(second_);
}

TEST_F(TileMovesTest, AFormerKeeperThatIsSilentHoldsTheTileUpOnlyBriefly) {
  second_.context.cluster.live_workers[0].address = "nowhere";
  give(second_, first_);
  EXPECT_FALSE(second_.scheduler.take(kJob));
  world_.run_for(2100ms);
  second_.scheduler.review();
  finish(second_, take_all(second_));
  expect_whole_tile_on(second_);
}

TEST_F(TileMovesTest, SlowPiecesAreAwaitedOnlyUntilAnotherHasProvedQuicker) {
  const Piece slow = first_.scheduler.take(kJob).value();
  world_.run_for(20s);
  move(first_, second_);
  world_.run_for(10s);
  const std::vector<Piece> rest = take_all(second_);
  EXPECT_GT(rest.front().first_sample, slow.first_sample);
  finish(second_, rest);
  finish(second_, take_all(second_));
  expect_whole_tile_on(second_);

  finish(first_, std::array{slow});
  EXPECT_EQ(second_.stats.counters(1).discarded_paths, slow.paths(first_.shot));
}

}  // namespace
}  // namespace ferry::testing
