#include "coordinator/film/patches.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace ferry {
namespace {

using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Le;

constexpr uint32_t kTiles = 400;
constexpr uint64_t kMillion = 1'000'000;

class PatchesTest : public ::testing::Test {
 protected:
  // A pass in which the homes trace so many millions of rays.
  void measure(const std::vector<double>& millions) {
    patches.restart();
    for (WorkerNumber worker = 0; worker < static_cast<WorkerNumber>(millions.size()); ++worker) {
      pb::JobReport report;
      report.set_home_rays(rays[worker] += static_cast<uint64_t>(millions[worker] * kMillion));
      patches.hear(worker, report);
    }
    patches.restart();
  }
  void set_cost(size_t first_place, size_t end_place, uint32_t cost) {
    pb::JobReport report;
    for (size_t place = first_place; place < end_place; ++place) {
      report.add_costed_tiles(patches.order()[place]);
      report.add_costs(cost);
    }
    patches.hear(9, report);
  }
  std::vector<WorkerNumber> deal_often() {
    for (int i = 0; i < 20; ++i) patches.deal(homes);
    return patches.deal(homes);
  }
  static auto tiles_of(const std::vector<WorkerNumber>& dealt, WorkerNumber worker) {
    return std::ranges::count(dealt, worker);
  }

  TileGrid grid{{0, 0, 20 * kTileSide, 20 * kTileSide}, kTileSide};
  Patches patches{grid};
  std::vector<Patches::Home> homes = {{0}, {1}, {2}, {3}};
  std::map<WorkerNumber, uint64_t> rays;
};

TEST_F(PatchesTest, KnowingNothingItDealsRunsByThreads) {
  homes[2].threads = 5;
  const std::vector<WorkerNumber> dealt = patches.deal(homes);
  EXPECT_EQ(dealt.size(), kTiles);
  EXPECT_TRUE(std::ranges::is_sorted(dealt));
  EXPECT_EQ(tiles_of(dealt, 0), 50);
  EXPECT_EQ(tiles_of(dealt, 2), 250);
}

TEST_F(PatchesTest, CheapTilesMakeABiggerPatch) {
  patches.deal(homes);
  set_cost(0, 200, 10);
  set_cost(200, kTiles, 30);
  const std::vector<WorkerNumber> dealt = deal_often();
  EXPECT_THAT(tiles_of(dealt, 0), AllOf(Ge(180), Le(220)));
  EXPECT_THAT(tiles_of(dealt, 3), AllOf(Ge(60), Le(74)));
}

TEST_F(PatchesTest, AHomeThatGetsThroughLittleIsGivenLittle) {
  patches.deal(homes);
  measure({2000, 1, 1000, 1000});
  const std::vector<WorkerNumber> dealt = deal_often();
  EXPECT_THAT(tiles_of(dealt, 0), AllOf(Ge(180), Le(220)));
  EXPECT_LE(tiles_of(dealt, 1), 1);
}

TEST_F(PatchesTest, OneDealLeavesEachHomeMostOfItsPatch) {
  const std::vector<WorkerNumber> before = patches.deal(homes);
  measure({5000, 1000, 1000, 1000});
  const std::vector<WorkerNumber> after = patches.deal(homes);
  EXPECT_NE(after, before);
  std::map<WorkerNumber, int> kept;
  for (size_t place = 0; place < kTiles; ++place)
    kept[before[place]] += before[place] == after[place];
  for (const auto& entry : kept) EXPECT_GE(entry.second, 74);
}

TEST_F(PatchesTest, NoiseMovesNothing) {
  const std::vector<WorkerNumber> before = patches.deal(homes);
  measure({1050, 1040, 960, 950});
  EXPECT_EQ(patches.deal(homes), before);
}

TEST_F(PatchesTest, AShortMeasurementIsNotBelieved) {
  const std::vector<WorkerNumber> before = patches.deal(homes);
  measure({0.4, 0.1, 0.2, 0.1});
  EXPECT_EQ(patches.deal(homes), before);
}

TEST_F(PatchesTest, TheNextFrameStartsWhereThisOneEnded) {
  patches.deal(homes);
  set_cost(0, 100, 5);
  set_cost(100, kTiles, 40);
  measure({10, 20, 10, 30});
  Patches next(grid);
  const std::vector<WorkerNumber> last = deal_often();
  next.inherit(patches);
  EXPECT_EQ(next.deal(homes), last);
  EXPECT_NE(Patches(grid).deal(homes), last);
}

TEST_F(PatchesTest, ANewcomerIsWorthTheAverage) {
  patches.deal(homes);
  measure({5, 5, 5, 5});
  homes.push_back({4});
  EXPECT_THAT(tiles_of(patches.deal(homes), 4), AllOf(Ge(72), Le(88)));
}

TEST_F(PatchesTest, FewTilesGoToAsManyHomes) {
  std::vector<Patches::Home> crowd;
  for (WorkerNumber worker = 0; worker < 1000; ++worker) crowd.push_back({worker});
  const std::vector<WorkerNumber> dealt = patches.deal(crowd);
  EXPECT_EQ(dealt.size(), kTiles);
  EXPECT_EQ(std::ranges::adjacent_find(dealt), dealt.end());
}

}  // namespace
}  // namespace ferry
