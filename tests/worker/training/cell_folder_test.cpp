#include "worker/training/cell_folder.h"

#include <gtest/gtest.h>

#include "base/sampling/random.h"
#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

// One keeper has all the tiles of a training, and is asked for their cells round by round.
class CellFolderTest : public ::testing::Test {
 protected:
  static constexpr JobId kStage = 7;
  static constexpr uint64_t kLittleRoom = 32 * kKilobyte;

  CellFolderTest() {
    const Shot frame{.width = 256,
                     .height = 256,
                     .bounces = 4,
                     .light_cache = LightCacheMode::kOn,
                     .light_cache_paths = 1 << 17};
    pb::TrainingTiles& training = *order_.mutable_training();
    training.set_stage(kStage);
    training.set_bare_shot(shot_to_json(frame));
    training.set_patience_ms(10'000);
    const Shot shot = training_shot_of(training);
    const FilmLayout film(shot);
    const CellLayout layout(shot);
    const TileGrid grid = film_tiles(shot.window());
    pb::TileHolder& holder = *training.add_holders();
    CellSums all(layout.sums_per_cell());
    Random random(1);
    for (uint32_t tile = 0; tile < grid.count(); ++tile) {
      TileSums sums(grid.rect(tile), film);
      for (size_t first = 0; first < sums.sums().size(); first += film.channel_count()) {
        Sum* pixel = &sums.sums()[first];
        for (uint32_t i = 0; i < film.channel_count(); ++i) pixel[i] = 1 + random.below(1 << 30);
        const std::array<int64_t, 3> cube{random.below(300), 0, random.below(300)};
        pixel[FilmLayout::kFirstOfCut] = CacheCell(0, cube, CacheCell::Kind::kMatte, {}, 0).key();
      }
      layout.for_each_record(sums, [&](CacheCell cell, auto record) { all.add(cell, record); });
      const TileStateName name{kStage, tile, 1};
      tiles_.put(name, std::make_shared<const Bytes>(encode_tile_state(name, sums)));
      holder.add_tiles(tile);
    }
    all.compact();
    expected_ = run_of(all).bytes;
    order_.set_shards(2);
    order_.set_sums_per_cell(layout.sums_per_cell());
    order_.set_useful_room(kLittleRoom);
    order_.set_most_bytes(kMegabyte);
    world_.run_for(1s);
  }

  // Asks for the next places of both shards at once. Returns false after the last, or a failure.
  bool fold_a_round() {
    std::vector<pb::Response> answers;
    for (const uint32_t shard : {0, 1}) {
      order_.set_shard(shard);
      folder_.serve(order_, [&](pb::Response answer) { answers.push_back(std::move(answer)); });
    }
    while (answers.size() < 2) world_.run_for(10ms);
    std::vector<CellRun> runs;
    for (const pb::Response& answer : answers) {
      EXPECT_EQ(answer.error(), "");
      if (!answer.has_folded()) return false;
      const ByteView cells = bytes_of(answer.folded().cells());
      runs.push_back({{cells.begin(), cells.end()}, answer.folded().last_place()});
    }
    const uint32_t last = unpack_runs(runs, order_.sums_per_cell(), {}, [&](const CellSums& some) {
      gathered_.add(some);
      return true;
    });
    order_.set_first_place(last + 1);
    ++rounds_;
    return last != kLastPlace;
  }
  void expect_all_the_cells() {
    while (fold_a_round()) {
    }
    gathered_.compact();
    EXPECT_TRUE(run_of(gathered_).bytes == expected_);
    EXPECT_GT(rounds_, 3);
  }
  size_t spilled_files() { return worker_.disk.list("folds").size(); }

  World world_;
  WorkerParts worker_{world_, 0};
  TileStore& tiles_ = worker_.keeper.store();
  CellFolder folder_{worker_.context, worker_.disk, tiles_, worker_.storage.fetcher(),
                     worker_.broker};
  pb::FoldCells order_;
  Bytes expected_;
  CellSums gathered_{CellLayout::kSlots};
  int rounds_ = 0;
};

TEST_F(CellFolderTest, ReadsItsTilesOnceHoweverManyRoundsThereAre) {
  ASSERT_TRUE(fold_a_round());
  tiles_.drop_job(kStage);
  EXPECT_LT(spilled_files(), 16) << "they are merged as they come";
  expect_all_the_cells();
  folder_.forget(kStage);
  world_.run_for(1s);
  EXPECT_EQ(spilled_files(), 0);
}

TEST_F(CellFolderTest, KeepsWhatItHasReadForTheNextTryAndNoLonger) {
  ASSERT_TRUE(fold_a_round());
  tiles_.drop_job(kStage);
  world_.run_for(12s);
  order_.set_first_place(0);
  gathered_ = CellSums(CellLayout::kSlots);
  expect_all_the_cells();
  world_.run_for(21s);
  EXPECT_EQ(spilled_files(), 0);
}

TEST_F(CellFolderTest, DoesWithoutADiskThatIsNearlyFull) {
  worker_.disk.set_capacity(worker_.disk.used_bytes() + kDiskFloor + kMegabyte);
  order_.set_useful_room(kMegabyte);
  expect_all_the_cells();
  EXPECT_EQ(spilled_files(), 0);
}

TEST_F(CellFolderTest, DoesWithoutADiskThatDamagesTheCells) {
  worker_.disk.set_garbling(true);
  order_.set_useful_room(kMegabyte);
  expect_all_the_cells();
  EXPECT_EQ(spilled_files(), 0);
}

TEST_F(CellFolderTest, RemovesWhatAnEarlierProcessSpilled) {
  ASSERT_TRUE(fold_a_round());
  ASSERT_GT(spilled_files(), 0);
  const CellFolder next(worker_.context, worker_.disk, tiles_, worker_.storage.fetcher(),
                        worker_.broker);
  EXPECT_EQ(spilled_files(), 0);
}

}  // namespace
}  // namespace ferry::testing
