#include "coordinator/schedule/scheduler.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

std::vector<uint32_t> lineup_of(const LeaderParts& leader) {
  pb::Plan plan;
  leader.scheduler.add_to_plan(0, plan);
  return {plan.lineup().jobs().begin(), plan.lineup().jobs().end()};
}

TEST(Scheduler, OneArtistsFloodLeavesRoomForAnothersJob) {
  LeaderParts leader;
  for (int i = 0; i < 30; ++i) leader.add_job("ann");
  leader.run_for(1s);
  EXPECT_EQ(lineup_of(leader).size(), FairShare::kJobsInHand);
  EXPECT_THAT(leader.jobs.at(30)->info(false).reason(), ::testing::HasSubstr("of ann's own jobs"));
  const Job& late = leader.add_job("bob");
  leader.run_for(200ms);
  EXPECT_TRUE(late.is_tracing());
}

TEST(Scheduler, TracesABoundedNumberOfJobsAndStartsAnotherWhenOneEnds) {
  LeaderParts leader;
  for (int i = 0; i < 100; ++i) leader.add_job(fmt::format("artist {}", i));
  leader.run_for(1s);
  const std::vector<uint32_t> before = lineup_of(leader);
  ASSERT_LT(before.size(), 100);
  leader.jobs.at(before.front())->end(pb::JobRecord::CANCELLED, "");
  leader.run_for(1s);
  EXPECT_EQ(lineup_of(leader).size(), before.size());
  EXPECT_THAT(lineup_of(leader), ::testing::Not(::testing::Contains(before.front())));
}

TEST(Scheduler, ASceneIsTracedOnlyWhileOneOfItsJobsIs) {
  LeaderParts leader;
  Job& job = leader.add_job("ann");
  leader.run_for(1s);
  EXPECT_TRUE(leader.scene().is_traced());
  job.end(pb::JobRecord::CANCELLED, "");
  leader.run_for(1s);
  EXPECT_FALSE(leader.scene().is_traced());
}

}  // namespace
}  // namespace ferry::testing
