#include "coordinator/scenes/footprint.h"

#include <gtest/gtest.h>

#include "support/hostile_scene.h"

namespace ferry {
namespace {

TEST(Footprint, CountsARegionOnceAndACompanionOnceForEachWorker) {
  const testing::BakedScene baked(testing::hostile_scene(Transform()), {4 * kKilobyte});
  const SceneIndex& scene = *baked.index();
  const Footprint footprint(scene);
  std::vector<WorkerNumber> servers(scene.regions().size(), 7);
  const Footprint::Share whole = footprint.shares(servers).at(7);
  EXPECT_GT(whole.companions, 0);
  EXPECT_LE(whole.regions + whole.companions, scene.geometry_bytes());

  for (size_t region = 0; region < servers.size(); region += 2) servers[region] = 8;
  const auto halves = footprint.shares(servers);
  EXPECT_EQ(halves.at(7).regions + halves.at(8).regions, whole.regions);
  EXPECT_GT(halves.at(7).companions + halves.at(8).companions, whole.companions);

  std::ranges::replace(servers, 8, kNoWorker);
  EXPECT_EQ(footprint.shares(servers).size(), 1);
}

}  // namespace
}  // namespace ferry
