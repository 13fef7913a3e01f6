#include "coordinator/scenes/placement.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"
#include "coordinator/scenes/sticky_placement.h"
#include "support/baked_scene.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;

// A row of small triangles, cut into many regions.
BakedScene long_scene() {
  Mesh mesh;
  for (uint32_t i = 0; i < 20'000; ++i) {
    const auto x = static_cast<float>(i);
    mesh.positions.insert(mesh.positions.end(), {{x, 0, 0}, {x, 1, 0}, {x, 0, 1}});
    mesh.triangles.push_back({3 * i, 3 * i + 1, 3 * i + 2});
  }
  return {{.meshes = {mesh}}, {.region_size = 16 * kKilobyte}};
}

bool always(WorkerNumber) { return true; }

TEST(Placement, GivesEachWorkerOneRunAndSpreadsItsCopiesOverOtherDomains) {
  const TestMembership membership({"a", "a", "b", "b", "c", "c"});
  const BakedScene scene = long_scene();
  const auto placement = place_regions(*scene.index(), membership.get(), {});
  ASSERT_GE(placement.size(), 60);
  EXPECT_TRUE(std::ranges::is_sorted(placement, {}, [](const Holders& h) { return h[0]; }));

  std::map<WorkerNumber, std::multiset<WorkerNumber>> seconds;
  for (const Holders& holders : placement) {
    ASSERT_EQ(holders.size(), 2);
    EXPECT_NE(holders[0] / 2, holders[1] / 2);
    seconds[holders[0]].insert(holders[1]);
  }
  for (const auto& [first, peers] : seconds) {
    EXPECT_NEAR(peers.size(), placement.size() / 6.0, placement.size() / 20.0);
    EXPECT_GE(std::set(peers.begin(), peers.end()).size(), 3);
  }

  pb::SceneRecord record;
  encode_placement(placement, record);
  EXPECT_EQ(decode_placement(record), placement);
}

TEST(Placement, CountsWorkersThatShareADiskTogether) {
  const TestMembership membership({"a", "b"});
  const Burden most_of_a_disk{0, 600 * kMegabyte};
  check_capacity({{0, most_of_a_disk}}, membership.get());
  EXPECT_THROW(check_capacity({{0, most_of_a_disk}, {1, most_of_a_disk}}, membership.get()),
               BadInput);
  EXPECT_THROW(check_capacity({{0, {kGigabyte, 0}}}, membership.get()), BadInput);
}

TEST(Placement, WaitsAWhileForAHolderThenFindsAStandInApartFromTheOther) {
  TestMembership membership({"a", "b", "a", "c"});
  Holders holders = {0, 1};
  membership.silence(1);
  EXPECT_FALSE(mend_holders(holders, 0, membership.get(), true, always));
  membership.run_for(kRepairDelay);
  EXPECT_TRUE(mend_holders(holders, 0, membership.get(), true, always));
  EXPECT_THAT(holders, ElementsAre(0, 1, 3));
}

TEST(Placement, KeepsAStandInUntilTheHolderIsWholeAgain) {
  const TestMembership membership({"a", "b", "c"});
  Holders holders = {0, 1, 2};
  EXPECT_FALSE(
      mend_holders(holders, 0, membership.get(), true, [](WorkerNumber w) { return w != 1; }));
  EXPECT_TRUE(mend_holders(holders, 0, membership.get(), true, always));
  EXPECT_THAT(holders, ElementsAre(0, 1));
}

TEST(Placement, NeverDropsTheLastCopyToMakeRoomForAStandIn) {
  TestMembership membership({"a", "b", "c", "d", "e"});
  for (const WorkerNumber worker : {0, 1, 2}) membership.silence(worker);
  Holders holders = {0, 1, 2, 3};
  EXPECT_TRUE(mend_holders(holders, 0, membership.get(), false, always));
  EXPECT_THAT(holders, ElementsAre(0, 1, 3, 4));
}

class Incumbents : public ::testing::Test {
 protected:
  ferry::Placement keep(const ferry::Placement& incumbents) const {
    return keep_incumbents(*scene.index(), fresh, incumbents,
                           std::bind_front(&Membership::are_apart, &membership.get()));
  }

  const TestMembership membership{{"a", "a", "b", "c"}};
  const BakedScene scene = long_scene();
  const ferry::Placement fresh = place_regions(*scene.index(), membership.get(), {});
};

TEST_F(Incumbents, KeepTheirRegionsWhereAFreshDealWouldShiftThem) {
  ferry::Placement before = fresh;
  std::rotate(before.begin(), before.begin() + 5, before.end());
  ferry::Placement incumbents = before;
  incumbents[7] = {before[7][0]};
  incumbents[8] = {};
  const ferry::Placement kept = keep(incumbents);
  for (size_t region = 0; region < kept.size(); ++region) {
    ASSERT_EQ(kept[region].size(), 2);
    EXPECT_TRUE(membership.get().are_apart(kept[region][0], kept[region][1]));
    EXPECT_TRUE(
        std::equal(incumbents[region].begin(), incumbents[region].end(), kept[region].begin()));
  }
  EXPECT_EQ(keep(ferry::Placement(fresh.size())), fresh);
}

TEST_F(Incumbents, GiveUpWhatIsFarOverTheirShare) {
  std::map<WorkerNumber, uint64_t> bytes;
  const ferry::Placement kept = keep(ferry::Placement(fresh.size(), {0, 1}));
  for (size_t region = 0; region < kept.size(); ++region) {
    bytes[kept[region][0]] += scene.index()->regions()[region].bytes;
    EXPECT_TRUE(membership.get().are_apart(kept[region][0], kept[region].at(1)));
  }
  for (const auto& [worker, held] : bytes) EXPECT_LT(held, scene.index()->geometry_bytes() / 3);
}

}  // namespace
}  // namespace ferry::testing
