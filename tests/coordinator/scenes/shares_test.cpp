#include "coordinator/scenes/shares.h"

#include <gmock/gmock.h>

#include <list>

#include "coordinator/candidate.h"
#include "coordinator/scenes/region_copies.h"

namespace ferry::testing {
namespace {

using ::testing::DoubleNear;
using ::testing::ElementsAre;

constexpr uint64_t kSceneBytes = 100 * kMegabyte;

bool any_worker(WorkerNumber) { return true; }

ferry::Placement on_three_workers() {
  ferry::Placement placement;
  for (uint32_t region = 0; region < 120; ++region) {
    const uint32_t first = region / 40;
    placement.push_back({static_cast<WorkerNumber>(first),
                         static_cast<WorkerNumber>((first + 1 + region % 2) % 3)});
  }
  return placement;
}

// Returns how many regions moved.
size_t settle(ferry::Placement& placement, const Membership& membership) {
  size_t all = 0;
  for (int round = 0; round < 8; ++round) {
    const ferry::Placement before = placement;
    const std::vector<uint64_t> sizes(placement.size(), kSceneBytes / placement.size());
    const size_t moves = level_shares(placement, sizes, membership);
    if (moves == 0) return all;
    all += moves;
    for (uint32_t region = 0; region < placement.size(); ++region) {
      const auto had_it = [&](WorkerNumber worker) {
        return std::ranges::count(before[region], worker) > 0;
      };
      mend_holders(placement[region], region, kMegabyte, membership, true, had_it);
      EXPECT_EQ(std::ranges::count_if(placement[region], had_it), 2) << "a copy went too soon";
      mend_holders(placement[region], region, kMegabyte, membership, true, any_worker);
      EXPECT_EQ(placement[region].size(), 2);
      EXPECT_EQ(membership.copies_among(placement[region]), 2);
    }
  }
  ADD_FAILURE() << "the regions never come to rest";
  return all;
}

std::vector<int> count_by_worker(const ferry::Placement& placement, size_t rank, size_t workers) {
  std::vector<int> counts(workers);
  for (const Holders& holders : placement) ++counts[holders[rank]];
  return counts;
}

TEST(Shares, ComeToRestWhenThereAreFewerRegionsThanWorkers) {
  for (size_t workers = 15; workers <= 22; ++workers) {
    std::vector<std::string> domains;
    while (domains.size() < workers) domains.push_back(std::to_string(domains.size()));
    ferry::Placement placement(14, {0, 1});
    settle(placement, TestMembership(domains).get());
  }
}

TEST(Shares, GoByMemoryAsFarAsDisksAllow) {
  TestMembership membership({"a", "b", "c"});
  membership.heartbeat(2).mutable_worker()->set_memory(2 * kGigabyte);
  membership.restart(2);
  const auto about = [](double share) { return DoubleNear(share, 0.01); };
  EXPECT_THAT(fair_shares(membership.get(), kSceneBytes),
              ElementsAre(about(0.25), about(0.25), about(0.5)));
  membership.heartbeat(2).set_free_bytes(kDiskReserve + 40 * kMegabyte);
  membership.run_for(1s);
  EXPECT_THAT(fair_shares(membership.get(), kSceneBytes),
              ElementsAre(about(0.43), about(0.43), about(0.14)));
}

TEST(Shares, ANewcomerGetsItsPartOfBothCopiesAndNothingElseMoves) {
  const TestMembership membership({"a", "b", "c", "d"});
  ferry::Placement placement = on_three_workers();
  EXPECT_EQ(settle(placement, membership.get()), 60);
  EXPECT_THAT(count_by_worker(placement, 0, 4), ::testing::Each(30));
  EXPECT_THAT(count_by_worker(placement, 1, 4), ::testing::Each(30));
}

TEST(Shares, CopiesStayApartWhenNewcomersShareDomainsWithTheOthers) {
  const TestMembership membership({"a", "b", "c", "a", "a", "b"});
  ferry::Placement placement = on_three_workers();
  settle(placement, membership.get());
  EXPECT_THAT(count_by_worker(placement, 0, 6), ::testing::Each(20));
}

TEST(Shares, AFarmThatIsAboutLevelIsLeftAlone) {
  const TestMembership membership({"a", "b", "c"});
  ferry::Placement placement = on_three_workers();
  placement.resize(100);
  EXPECT_EQ(settle(placement, membership.get()), 0);
}

// Each region of such a scene takes a megabyte.
constexpr uint64_t kPlacedBytes = 120 * kMegabyte;

void set_spare_disk(TestMembership& membership, WorkerNumber worker, uint64_t bytes) {
  membership.heartbeat(worker).set_free_bytes(kDiskReserve + bytes);
  membership.run_for(1s);
}

void report_all(RegionCopies& copies, WorkerNumber worker) {
  copies.hear(worker, {copies.regions_of(worker).begin(), copies.regions_of(worker).end()});
}

struct WholeScene : RegionCopies {
  explicit WholeScene(TestMembership& membership)
      : RegionCopies(membership.context(), membership.get(), on_three_workers(), kPlacedBytes) {
    for (const WorkerNumber worker : {0, 1, 2}) report_all(*this, worker);
  }
};

TEST(DiskRoom, ANewcomersRoomIsDealtOnceAmongAllScenes) {
  TestMembership membership({"a", "b", "c", "d"});
  set_spare_disk(membership, 3, 30 * kMegabyte);
  std::list<WholeScene> scenes;
  size_t dealt = 0;
  while (scenes.size() < 6) {
    WholeScene& scene = scenes.emplace_back(membership);
    ferry::Placement placement = scene.placement();
    level_shares(placement, scene.sizes(), membership.get());
    scene.move_to(placement);
    dealt += scene.regions_of(3).size();
  }
  EXPECT_EQ(dealt, 30);
  report_all(scenes.front(), 3);
  EXPECT_EQ(membership.context().disks.room(3, Need::kNew),
            scenes.front().regions_of(3).size() * kMegabyte);
  scenes.clear();
  for (const WorkerNumber worker : {0, 1, 2, 3})
    EXPECT_EQ(membership.context().disks[worker].promised, 0);
}

TEST(DiskRoom, RepairsPassOverADiskOnceItsRoomIsDealt) {
  TestMembership membership({"a", "b", "c", "d"});
  set_spare_disk(membership, 3, 10 * kMegabyte);
  WholeScene first(membership);
  WholeScene second(membership);
  membership.silence(0);
  for (WholeScene* scene : {&first, &second}) {
    scene->replace_absent_holders();
    EXPECT_EQ(
        scene->regions_of(1).size() + scene->regions_of(2).size() + scene->regions_of(3).size(),
        240);
  }
  EXPECT_EQ(first.regions_of(3).size() + second.regions_of(3).size(), 10);
}

// The regions of one worker have nearly all the textures.
std::vector<uint64_t> lopsided_sizes(const RegionCopies& copies) {
  std::vector<uint64_t> sizes(copies.placement().size(), kKilobyte);
  for (const uint32_t region : copies.regions_of(0)) sizes[region] = 3 * kMegabyte / 2;
  return sizes;
}

TEST(DiskRoom, RepairsAndSharesGoByTheTrueSizesOfTheRegions) {
  for (const bool repairs : {true, false}) {
    TestMembership membership({"a", "b", "c", "d"});
    set_spare_disk(membership, 3, 10 * kMegabyte);
    WholeScene scene(membership);
    const std::vector<uint64_t> sizes = lopsided_sizes(scene);
    scene.set_sizes(sizes);
    if (repairs) {
      membership.silence(0);
      scene.replace_absent_holders();
    } else {
      ferry::Placement placement = scene.placement();
      level_shares(placement, sizes, membership.get());
      scene.move_to(placement);
    }
    uint64_t bytes = 0;
    for (const uint32_t region : scene.regions_of(3)) bytes += sizes[region];
    EXPECT_GT(bytes, 0);
    EXPECT_LE(bytes, 10 * kMegabyte);
    EXPECT_EQ(membership.context().disks[3].promised, bytes);
  }
}

TEST(DiskRoom, ASecondCopyMayUseTheReserveIfNoDiskHasMoreToSpare) {
  TestMembership membership({"a", "b", "c", "d"});
  for (const WorkerNumber worker : {1, 2, 3}) set_spare_disk(membership, worker, 0);
  WholeScene scene(membership);
  membership.silence(0);
  scene.replace_absent_holders();
  for (const WorkerNumber worker : {1, 2, 3}) {
    EXPECT_GT(membership.context().disks.room(worker, Need::kNew), -40.0 * kMegabyte);
    report_all(scene, worker);
  }
  scene.survey();
  EXPECT_EQ(scene.count_short_of_copies(), 0);
}

TEST(DiskRoom, ARepairLeavesTheRoomOfJobsAndGoesOnOnceThereIsMore) {
  TestMembership membership({"a", "b", "c", "d"});
  for (const WorkerNumber worker : {1, 2, 3})
    membership.heartbeat(worker).set_free_bytes(kDiskReserveOfJobs + 5 * kMegabyte);
  WholeScene scene(membership);
  membership.silence(0, 20s);
  const auto repair = [&] {
    scene.survey();
    scene.mend(1000);
    for (const WorkerNumber worker : {1, 2, 3}) {
      EXPECT_GE(membership.context().disks.room(worker, Need::kNew) + kDiskReserve,
                kDiskReserveOfJobs);
      report_all(scene, worker);
    }
    scene.survey();
    return scene.count_short_of_copies();
  };
  EXPECT_GT(repair(), 0);
  set_spare_disk(membership, 3, kGigabyte);
  membership.run_for(kRepairDelay);
  EXPECT_EQ(repair(), 0);
}

}  // namespace
}  // namespace ferry::testing
