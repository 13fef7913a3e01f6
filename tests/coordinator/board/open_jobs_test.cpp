#include "coordinator/board/open_jobs.h"

#include <gtest/gtest.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

class OpenJobsTest : public ::testing::Test, protected LeaderParts {
 protected:
  OpenJobsTest() {
    for (const WorkerNumber worker : membership.up()) workers.get()[worker].unreported_below = 0;
  }

  // It has one tile.
  Job& add_image(std::initializer_list<WorkerNumber> holders) {
    record.set_number(static_cast<uint32_t>(kept.size() + 1));
    record.set_id(new_job_id(record, context.farm.id()));
    record.set_ending(pb::JobRecord::DONE);
    record.set_least_samples(record.samples());
    Job& job = kept.try_emplace(record.number(), context, membership, directory, scene(), record,
                                pb::CountsRecord())
                   .first->second;
    pb::JobReport report;
    report.add_tiles(0);
    report.add_samples(record.samples());
    for (const WorkerNumber holder : holders) job.hear(holder, report);
    return job;
  }

  // No job is given its turn to be traced.
  void review_for(Duration duration) {
    for (; duration > 0ms; duration -= 200ms) {
      workers.run_for(200ms);
      library.review();
      open.review();
      for (const auto& entry : open.jobs()) entry.second->review(nullptr);
    }
  }

  static bool is_to_fetch(WorkerNumber worker, const Job& job) {
    pb::JobPlan plan;
    if (job.is_open()) job.film().plan_for(worker, 0, plan);
    return plan.tiles_size() == 1 && plan.tiles(0).duty() != pb::TilePlan::NONE;
  }

  pb::JobRecord record = add_job("ann").record();
  std::map<uint32_t, Job> kept;
  JobList list{context};
  OpenJobs open{context, membership, kept, list};
};

TEST_F(OpenJobsTest, ImagesThatWaitToBeTracedAgainHoldUpNoRepair) {
  const Job& sound = add_image({0, 1});
  for (int count = 0; count < 100; ++count) add_image({});
  review_for(1s);
  ASSERT_TRUE(open.jobs().begin()->second->needs_tracing());
  workers.silence(0, 0s);
  review_for(3s);
  EXPECT_TRUE(is_to_fetch(2, sound));
  EXPECT_LT(open.jobs().size(), 40);
}

TEST_F(OpenJobsTest, AWorkerThatHasRestartedIsAwaitedOnlyUntilAnotherIsLost) {
  const Job& endangered = add_image({0, 1});
  const Job& unreported = add_image({0, 2});
  review_for(1s);
  workers.restart(2);
  for (auto& entry : kept) entry.second.forget_worker(2);
  review_for(3s);
  EXPECT_TRUE(open.jobs().empty());
  workers.silence(0, 0s);
  review_for(3s);
  EXPECT_TRUE(is_to_fetch(2, endangered));
  EXPECT_FALSE(unreported.is_open()) << "its tile is not known to be lost";
}

TEST_F(OpenJobsTest, AHandoverWaitsForNoWorkerThatHasRestarted) {
  const Job& image = add_image({0, 1});
  Job& unreported = add_image({});
  workers.restart(2);
  for (const WorkerNumber worker : {0, 1}) workers.heartbeat(worker).set_has_notice(true);
  open.use(unreported);
  review_for(400ms);
  EXPECT_TRUE(is_to_fetch(2, image));
  EXPECT_FALSE(unreported.needs_tracing());
}

}  // namespace
}  // namespace ferry::testing
