#include "coordinator/film/patches.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace ferry {
namespace {

using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Le;

constexpr uint32_t kTiles = 400;

class PatchesTest : public ::testing::Test {
 protected:
  static std::vector<Patches::Home> crowd_of(WorkerNumber workers) {
    std::vector<Patches::Home> crowd;
    for (WorkerNumber worker = 0; worker < workers; ++worker) crowd.push_back({worker});
    return crowd;
  }
  static auto tiles_of(const std::vector<WorkerNumber>& dealt, WorkerNumber worker) {
    return std::ranges::count(dealt, worker);
  }

  TileGrid grid{{0, 0, 20 * kTileSide, 20 * kTileSide}, kTileSide};
  Patches patches{grid};
  std::vector<Patches::Home> homes = {{0}, {1}, {2}, {3}};
};

TEST_F(PatchesTest, ItDealsRunsByThreads) {
  homes[2].threads = 5;
  const std::vector<WorkerNumber> dealt = patches.deal(homes);
  EXPECT_EQ(dealt.size(), kTiles);
  EXPECT_TRUE(std::ranges::is_sorted(dealt));
  EXPECT_EQ(tiles_of(dealt, 0), 50);
  EXPECT_EQ(tiles_of(dealt, 2), 250);
}

TEST_F(PatchesTest, ANewcomerTakesThePatchOfTheHomeThatItReplaces) {
  std::vector<WorkerNumber> dealt = patches.deal(homes);
  for (WorkerNumber newcomer = 4; newcomer < 10; ++newcomer) {
    std::ranges::replace(dealt, homes.front().worker, newcomer);
    homes.erase(homes.begin());
    homes.push_back({newcomer});
    EXPECT_EQ(patches.deal(homes), dealt);
  }
}

TEST_F(PatchesTest, TheSameHomesGetTheSamePatchesInEveryFrame) {
  for (const WorkerNumber workers : {4, 30, 130, 1000}) {
    Patches first(grid);
    const std::vector<WorkerNumber> dealt = first.deal(crowd_of(workers));
    Patches second(grid);
    second.inherit(first);
    EXPECT_EQ(second.deal(crowd_of(workers)), dealt) << workers;
  }
}

TEST_F(PatchesTest, WithoutOneMachineMostHomesKeepTheirPatches) {
  const TileGrid large({0, 0, 3840, 2160}, kTileSide);
  std::vector<Patches::Home> crowd = crowd_of(400);
  Patches first(large);
  const std::vector<WorkerNumber> before = first.deal(crowd);
  crowd.erase(crowd.begin(), crowd.begin() + 8);
  Patches second(large);
  second.inherit(first);
  const std::vector<WorkerNumber> after = second.deal(crowd);
  size_t moved = 0;
  for (size_t place = 0; place < before.size(); ++place) moved += before[place] != after[place];
  EXPECT_LT(moved, before.size() / 3);
}

TEST_F(PatchesTest, ANewcomerGetsItsShare) {
  patches.deal(homes);
  homes.push_back({4});
  EXPECT_THAT(tiles_of(patches.deal(homes), 4), AllOf(Ge(72), Le(88)));
}

TEST_F(PatchesTest, FewTilesGoToAsManyHomes) {
  const std::vector<WorkerNumber> dealt = patches.deal(crowd_of(1000));
  EXPECT_EQ(dealt.size(), kTiles);
  EXPECT_EQ(std::ranges::adjacent_find(dealt), dealt.end());
}

}  // namespace
}  // namespace ferry
