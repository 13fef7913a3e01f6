#include "coordinator/jobs/pilot.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"
#include "protocol/stages.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;

std::vector<uint32_t> lineup_of(const LeaderParts& leader) {
  pb::Plan plan;
  leader.scheduler.add_to_plan(0, plan);
  return {plan.lineup().jobs().begin(), plan.lineup().jobs().end()};
}

class PilotTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kPilot = pilot_number(1);
  static constexpr uint32_t kTiles = 8 * 5;

  PilotTest() { leader_.run_for(1s); }

  Job& begin(const Shot& shot = {.width = 1920, .height = 1080, .samples = 16}) {
    Job& job = leader_.add_job("ann", shot);
    leader_.run_for(1s);
    id_ = job.stage().id();
    return job;
  }
  // The worker has the pilot's first tiles.
  pb::JobReport report(uint32_t tiles) const {
    pb::JobReport report;
    report.set_job(id_);
    for (uint32_t tile = 0; tile < tiles; ++tile) {
      report.add_tiles(tile);
      report.add_samples(1);
    }
    return report;
  }

  LeaderParts leader_;
  JobId id_ = 0;
};

TEST_F(PilotTest, IsTracedInPlaceOfItsFrameUntilOneWorkerHasEachTile) {
  Job& job = begin();
  EXPECT_THAT(lineup_of(leader_), ElementsAre(kPilot));
  pb::Plan plan;
  for (const WorkerNumber worker : {0, 1, 2}) job.add_to_plan(worker, 0, plan);
  int duties = 0;
  for (const pb::JobPlan& stage : plan.jobs()) {
    EXPECT_EQ(stage.tracing(), stage.job() == id_);
    duties += stage.tiles_size();
  }
  EXPECT_EQ(duties, kTiles);

  job.hear_of_pilot(0, report(kTiles - 1));
  leader_.run_for(1s);
  EXPECT_EQ(job.info(false).state(), pb::JobInfo::RUNNING);
  EXPECT_EQ(job.info(false).pilot(), 0);
  EXPECT_THROW(job.pilot_info(), RefusedForNow);

  job.hear_of_pilot(0, report(kTiles));
  leader_.run_for(200ms);
  EXPECT_THAT(lineup_of(leader_), ElementsAre(1));
  EXPECT_EQ(job.info(false).pilot(), kPilot);
  EXPECT_EQ(job.info(false).progress(), 0);
  EXPECT_EQ(job.pilot_info().counts_size(), kTiles);

  job.forget_worker(0);
  leader_.run_for(1s);
  EXPECT_EQ(job.info(false).pilot(), 0);
  EXPECT_THAT(lineup_of(leader_), ElementsAre(1));
}

TEST_F(PilotTest, IsGivenUpSoonAfterItsLastNewTileButNotWhileTheSceneLoads) {
  Job& job = begin();
  leader_.run_for(10s);
  job.hear_of_pilot(0, report(1));
  leader_.run_for(10s);
  EXPECT_THAT(lineup_of(leader_), ElementsAre(kPilot));
  leader_.run_for(2s);
  EXPECT_THAT(lineup_of(leader_), ElementsAre(1));
}

TEST_F(PilotTest, FailsWithoutFailingItsJob) {
  Job& job = begin();
  pb::JobReport failed = report(0);
  failed.set_failure("a ray passed too many panes");
  job.hear_of_pilot(0, failed);
  leader_.run_for(1s);
  EXPECT_EQ(job.info(false).state(), pb::JobInfo::RUNNING);
  EXPECT_THAT(lineup_of(leader_), ElementsAre(1));
}

TEST_F(PilotTest, TakesNoTileOfAnotherPilotWithItsNumber) {
  Job& job = begin();
  ++id_;
  job.hear_of_pilot(0, report(kTiles));
  leader_.run_for(1s);
  EXPECT_EQ(job.info(false).pilot(), 0);
}

TEST_F(PilotTest, GoesBeforeTheFramesThatAreRunning) {
  Job& first = begin();
  first.hear_of_pilot(0, report(kTiles));
  begin();
  EXPECT_EQ(lineup_of(leader_).front(), pilot_number(2));
}

// By the usual cost of a path, either would take under a quarter of a second.
TEST(Pilot, IsForAWorkingFrameOfANewViewOnALargeFarmButNotForADraft) {
  for (const uint32_t height : {540, 1080}) {
    LeaderParts leader;
    for (const WorkerNumber worker : {0, 1, 2}) {
      leader.workers.heartbeat(worker).mutable_worker()->set_threads(512);
      leader.workers.heartbeat(worker).mutable_worker()->set_memory(64 * kGigabyte);
      leader.workers.restart(worker);
    }
    leader.run_for(1s);
    leader.add_job("ann", {.width = height * 16 / 9, .height = height, .samples = 16});
    leader.run_for(1s);
    EXPECT_THAT(lineup_of(leader), ElementsAre(height == 540 ? 1 : pilot_number(1)));
  }
}

TEST(Pilot, IsOnlyForAFrameWithFarMorePixelsAndPaths) {
  for (const Shot& small :
       {Shot{.width = 400, .height = 400, .samples = 4096},
        Shot{.width = 1280, .height = 720, .samples = 2},
        Shot{.width = 3840, .height = 2160, .crop = PixelRect{0, 0, 240, 2160}}}) {
    LeaderParts leader;
    leader.run_for(1s);
    leader.add_job("ann", small);
    leader.run_for(1s);
    EXPECT_THAT(lineup_of(leader), ElementsAre(1)) << small.width;
  }
}

}  // namespace
}  // namespace ferry::testing
