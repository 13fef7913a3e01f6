#include "coordinator/jobs/job.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

class JobTest : public ::testing::Test {
 protected:
  JobTest() { leader_.run_for(1s); }

  void report_state(WorkerNumber worker, uint32_t samples) {
    pb::JobReport report;
    report.add_tiles(0);
    report.add_samples(samples);
    job_.hear(worker, report);
  }

  static pb::JobChange pause_at_version(uint32_t version, bool paused) {
    pb::JobChange change;
    change.set_version(version);
    change.set_paused(paused);
    return change;
  }

  LeaderParts leader_;
  Job& job_ = leader_.add_job("ann", 16);
};

TEST(Job, GivesNoTileToAWorkerWhoseDiskLacksRoomForItsShare) {
  for (WorkerNumber small = 0; small < 3; ++small) {
    LeaderParts leader;
    leader.workers.heartbeat(small).set_free_bytes(kDiskReserveOfJobs);
    leader.run_for(1s);
    const Job& job = leader.add_job("ann");
    leader.run_for(1s);
    for (WorkerNumber worker = 0; worker < 3; ++worker) {
      pb::Plan plan;
      job.add_to_plan(worker, 0, plan);
      EXPECT_EQ(plan.jobs(0).tiles_size(), worker == small ? 0 : 1);
    }
  }
}

TEST_F(JobTest, ShowsACountOnlyOnceTwoWorkersHaveItAndNeverALowerOne) {
  report_state(0, 4);
  leader_.run_for(2s);
  EXPECT_EQ(job_.info(true).counts(0), 0);
  report_state(1, 4);
  leader_.run_for(2s);
  EXPECT_EQ(job_.info(true).counts(0), 4);
  for (const WorkerNumber worker : {0, 1}) report_state(worker, 1);
  leader_.run_for(2s);
  EXPECT_EQ(job_.info(true).counts(0), 4);
}

TEST_F(JobTest, IsDoneOnlyOnceEtcdHasItsLastCountAndCannotThenBeCancelled) {
  for (const WorkerNumber worker : {0, 1}) report_state(worker, 16);
  job_.review(nullptr);
  ASSERT_TRUE(job_.is_ending());
  EXPECT_EQ(job_.info(true).state(), pb::JobInfo::RUNNING);
  EXPECT_EQ(job_.info(true).counts(0), 0);
  job_.end(pb::JobRecord::CANCELLED, "");
  leader_.run_for(1s);
  EXPECT_EQ(job_.info(true).state(), pb::JobInfo::DONE);
  EXPECT_EQ(job_.info(true).counts(0), 16);
}

TEST_F(JobTest, GivesTheCopiesThatItsRecordedStatesHaveWhileItRuns) {
  for (const WorkerNumber worker : {0, 1, 2}) leader_.workers.get()[worker].unreported_below = 0;
  EXPECT_EQ(job_.info(false).copies(), 2);
  for (const WorkerNumber worker : {0, 1}) report_state(worker, 4);
  leader_.run_for(2s);
  EXPECT_EQ(job_.info(false).copies(), 2);
  EXPECT_FALSE(job_.info(false).short_of_copies());
  job_.forget_worker(0);
  report_state(2, 1);  // An older state is no copy.
  EXPECT_EQ(job_.info(false).copies(), 1);
  EXPECT_TRUE(job_.info(false).short_of_copies());
  job_.forget_worker(1);
  EXPECT_EQ(job_.info(false).copies(), 0);
}

TEST_F(JobTest, DoesNotGiveLostTilesAsTheReasonForACancellation) {
  for (const WorkerNumber worker : {0, 1}) report_state(worker, 4);
  leader_.run_for(2s);
  job_.end(pb::JobRecord::CANCELLED, "");
  for (const WorkerNumber worker : {0, 1}) job_.forget_worker(worker);
  leader_.run_for(1s);
  EXPECT_EQ(job_.info(true).lost_tiles_size(), 1);
  EXPECT_EQ(job_.info(true).reason(), "");
}

TEST_F(JobTest, TellsKeepersToInheritOnlyAStateThatTheRefinedJobStillHas) {
  Job& refinement = leader_.add_job("ann", 32);
  leader_.run_for(1s);
  const auto count_to_fetch = [&](const Job* refined) {
    leader_.workers.run_for(1s);
    refinement.review(refined);
    pb::Plan plan;
    for (const WorkerNumber worker : {0, 1, 2}) refinement.add_to_plan(worker, 0, plan);
    uint32_t most = 0;
    for (const pb::JobPlan& job : plan.jobs()) {
      for (const pb::TilePlan& tile : job.tiles()) most = max(most, tile.best());
    }
    return most;
  };
  report_state(0, 4);
  EXPECT_EQ(count_to_fetch(&job_), 4);
  report_state(0, 8);
  EXPECT_EQ(count_to_fetch(&job_), 8);
  EXPECT_EQ(count_to_fetch(nullptr), 0);
}

TEST_F(JobTest, TakesAChangeTwiceButRefusesOneThatIsOutOfDate) {
  job_.change(pause_at_version(0, true));
  job_.change(pause_at_version(0, true));
  EXPECT_THROW(job_.change(pause_at_version(0, false)), Conflict);
  leader_.run_for(1s);
  EXPECT_EQ(job_.info(false).state(), pb::JobInfo::PAUSED);
  EXPECT_FALSE(job_.is_tracing());
}

TEST_F(JobTest, PausesWhileARegionHasNoCopyAndSaysWhich) {
  leader_.report_regions(1, {0});
  leader_.report_regions(2, {2});
  leader_.run_for(5s);
  EXPECT_FALSE(job_.is_tracing());
  EXPECT_EQ(job_.info(false).state(), pb::JobInfo::PAUSED);
  EXPECT_THAT(job_.info(false).reason(), ::testing::HasSubstr("no copy of region 1"));
  leader_.report_regions(2, {1, 2});
  leader_.run_for(1s);
  EXPECT_EQ(job_.info(false).state(), pb::JobInfo::RUNNING);
}

}  // namespace
}  // namespace ferry::testing
