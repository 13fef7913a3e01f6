#include "scene/top/top_keeper.h"

#include <gtest/gtest.h>

#include <set>

#include "base/units.h"
#include "support/casting_machine.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

SourceScene row_of_balls() {
  SourceScene scene;
  for (uint32_t id = 1; id <= 32; ++id)
    scene.meshes.push_back(transformed(lumpy_ball(id, 24), Transform::translate({3.0 * id, 0, 0})));
  return scene;
}

class TopKeepers : public ::testing::Test {
 protected:
  // Each of the regions [first, end), in each of some turns. Returns how many tops were built.
  int visit(Site first, Site end, uint32_t count, int turns = 10) {
    int built = 0;
    for (int turn = 0; turn < turns; ++turn) {
      const std::set<Site> in_top = members();
      std::vector<RegionVisits> visits;
      uint64_t detours = 0;
      for (Site site = first; site < end; ++site) {
        visits.push_back({site, count});
        if (in_top.contains(site) != (machine_.find(site) != nullptr)) detours += count;
      }
      const auto before = keeper_.top();
      keeper_.update(visits, {detours}, machine_, memory_);
      built += keeper_.top() != before ? 1 : 0;
    }
    return built;
  }
  std::set<Site> members() const {
    std::set<Site> sites;
    if (!keeper_.top()) return sites;
    for (const TreeTop::Member& member : keeper_.top()->members()) sites.insert(member.site);
    return sites;
  }

  const BakedScene scene_{row_of_balls(), {32 * kKilobyte}};
  const uint32_t region_count_ = scene_.index()->map().region_count();
  CastingMachine machine_{scene_};
  TopKeeper keeper_{*scene_.index()};
  uint64_t memory_ = kGigabyte;
};

TEST_F(TopKeepers, FollowTheRegionsThatAreVisitedAndInMemory) {
  EXPECT_EQ(visit(0, 5, 1, 1), 0);
  machine_.hold([](Site site) { return site != 2; });
  visit(0, 5, 10'000);
  EXPECT_EQ(members(), (std::set<Site>{0, 1, 3, 4}));
  machine_.hold([](Site site) { return site != 3; });
  visit(0, 5, 10'000);
  EXPECT_EQ(members(), (std::set<Site>{0, 1, 2, 4}));
}

TEST_F(TopKeepers, SeldomBuildForASteadyView) {
  visit(0, region_count_, 100, 1000);
  EXPECT_LT(visit(0, region_count_, 100, 1000), 10);
}

TEST_F(TopKeepers, SoonBuildForAViewThatMovesAmongTheSameRegions) {
  visit(0, region_count_, 100, 1000);
  while (visit(0, region_count_, 100, 1) == 0) continue;
  EXPECT_EQ(visit(0, region_count_, 100, 20), 0);
  EXPECT_GT(visit(0, region_count_ / 4, 400, 20), 0);
}

TEST_F(TopKeepers, KeepTheHottestRegionsWithinAShareOfTheMemory) {
  memory_ = 2 * kMegabyte;
  visit(0, region_count_, 10'000, 100);
  visit(region_count_ - 1, region_count_, 1'000'000, 100);
  EXPECT_TRUE(members().contains(region_count_ - 1));
  EXPECT_LT(keeper_.top()->nodes().size_bytes(), memory_ / 60);
  EXPECT_LT(keeper_.top()->leaves().size_bytes(), memory_ / 100);
}

}  // namespace
}  // namespace ferry::testing
