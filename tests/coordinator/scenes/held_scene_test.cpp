#include "coordinator/scenes/held_scene.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::Ne;

class HeldSceneTest : public ::testing::Test {
 protected:
  HeldSceneTest() {
    leader_.add_job("ann");
    leader_.run_for(1s);
  }

  pb::Plan plan_for(WorkerNumber worker, uint64_t since = 0) {
    pb::Plan plan;
    leader_.scene().add_to_plan(worker, since, plan);
    return plan;
  }

  std::vector<WorkerNumber> servers() {
    std::vector<WorkerNumber> table;
    apply_server_changes(plan_for(0).servers(0), table);
    return table;
  }

  LeaderParts leader_;
};

TEST_F(HeldSceneTest, ARegionIsServedOnlyByAWorkerThatHasAllOfIt) {
  ASSERT_EQ(servers()[1], 1);
  leader_.report_regions(1, {0});
  EXPECT_EQ(servers()[1], 2);
  EXPECT_TRUE(leader_.scene().is_whole());
}

TEST_F(HeldSceneTest, ADeadWorkersRaysMoveAtOnceAndItsCopiesOnlyAfterADelay) {
  leader_.workers.stop(1);
  leader_.run_for(200ms);
  EXPECT_THAT(servers(), Each(Ne(1)));
  EXPECT_THAT(plan_for(0).scenes(0).regions(), Each(Ne(1)));
  leader_.run_for(kRestartTime);
  EXPECT_THAT(plan_for(0).scenes(0).regions(), Contains(1));
}

TEST_F(HeldSceneTest, AWorkerThatIsUpToDateIsSentNothing) {
  const uint64_t revision = leader_.context.plan.revision();
  leader_.run_for(5s);
  EXPECT_EQ(plan_for(0, revision).ByteSizeLong(), 0);
}

TEST_F(HeldSceneTest, ARegionIsNotLostWhileAHolderIsStillListingItsOwn) {
  HeldScene& scene = leader_.scene();
  pb::SceneReport listing;
  listing.set_is_listing(true);
  for (const WorkerNumber worker : {1, 2}) {
    scene.forget_worker(worker);
    scene.hear(worker, listing);
  }
  leader_.run_for(5s);
  EXPECT_TRUE(scene.awaits_reports());
  EXPECT_FALSE(scene.is_missing_blobs());
  EXPECT_EQ(scene.info().lost_regions(), 0);

  for (const WorkerNumber worker : {1, 2}) leader_.report_regions(worker, {});
  EXPECT_FALSE(scene.awaits_reports());
  EXPECT_TRUE(scene.is_missing_blobs());
  EXPECT_EQ(scene.info().lost_regions(), 1);
}

TEST_F(HeldSceneTest, ADrainWaitsForWhatTheWorkerMayStillBeFetching) {
  HeldScene& scene = leader_.scene();
  scene.hear(0, pb::SceneReport());
  leader_.workers.get().set_draining(0, true);
  leader_.run_for(1s);
  EXPECT_EQ(scene.count_relying_on(0), 2);
  for (const WorkerNumber worker : {1, 2}) leader_.report_regions(worker, {0, 1, 2});
  EXPECT_EQ(scene.count_relying_on(0), 0);
}

TEST_F(HeldSceneTest, ACopyOnAWorkerThatIsLeavingDoesNotCount) {
  leader_.workers.get().set_draining(1, true);
  leader_.run_for(200ms);
  EXPECT_EQ(leader_.scene().info().regions_short_of_copies(), 2);
}

TEST_F(HeldSceneTest, AnHeirThatHasYetToReportIsPromisedALastCopyAndFetchesItIntoItsReserve) {
  leader_.scene().forget_worker(2);
  leader_.workers.heartbeat(2).set_free_bytes(kDiskReserveOfJobs - kMegabyte);
  for (const WorkerNumber worker : {0, 1}) leader_.workers.heartbeat(worker).set_has_notice(true);
  leader_.run_for(1s);
  EXPECT_GT(leader_.context.disks[2].promised, 0);
  leader_.report_regions(2, {});
  leader_.run_for(1s);
  pb::Plan plan;
  leader_.scene().add_to_plan(2, 0, plan);
  EXPECT_TRUE(plan.scenes(0).repair());
  EXPECT_EQ(plan.scenes(0).urgent_size(), 3);
}

TEST_F(HeldSceneTest, CopiesOnFullDisksStillCount) {
  for (const WorkerNumber full : {1, 2}) leader_.workers.heartbeat(full).set_cannot_write(true);
  leader_.run_for(1min);
  ASSERT_EQ(leader_.membership.copies(), 1);
  EXPECT_EQ(leader_.scene().info().copies(), 2);
  leader_.report_regions(2, {1});
  EXPECT_EQ(leader_.scene().info().copies(), 1);
}

}  // namespace
}  // namespace ferry::testing
