#include "worker/status/job_profiles.h"

#include <gtest/gtest.h>

#include "protocol/api/time_spent.h"

namespace ferry {
namespace {

using Jobs = std::vector<uint32_t>;

Instant at(int second) { return Instant{} + 1s * second; }

Runtime::Usage used(double cpu_seconds, double shading_seconds) {
  Runtime::Usage usage{cpu_seconds};
  usage.activities[static_cast<size_t>(Activity::kShading)] = shading_seconds;
  return usage;
}

TEST(JobProfiles, EverySecondOfEveryThreadIsAccountedFor) {
  ThreadMeter meter(2);
  JobProfiles profiles(2);
  profiles.charge({}, at(100), used(50, 40), meter.waits(at(100)));
  meter.wait(at(100), Wait::kForScene);
  meter.wait(at(101), Wait::kForPages);
  meter.begin_turn(at(101));
  profiles.charge(Jobs{7}, at(110), used(56, 45), meter.waits(at(110)));

  const pb::TimeSpent time = profiles.report(7).time();
  EXPECT_EQ(time.working().shading(), 5);
  EXPECT_EQ(time.working().other(), 1);
  EXPECT_EQ(time.waiting().for_scene(), 2);
  EXPECT_EQ(time.waiting().for_pages(), 9);
  EXPECT_EQ(time.held_up(), 3);
  EXPECT_EQ(total_seconds(time), 20);
}

TEST(JobProfiles, JobsShareOnlyTheTimeForWhichTheyRunTogether) {
  JobProfiles profiles(1);
  profiles.charge(Jobs{1}, at(4), used(4, 4), {});
  profiles.charge(Jobs{1, 2}, at(10), used(10, 10), {});
  profiles.charge({}, at(20), used(11, 11), {});
  EXPECT_EQ(total_seconds(profiles.report(1).time()), 7);
  EXPECT_EQ(total_seconds(profiles.report(2).time()), 3);
}

TEST(JobProfiles, JobsShareTheTimeAsTheyDidTheTurns) {
  JobProfiles profiles(1);
  profiles.count_turn(1, 6s);
  profiles.count_turn(2, 2s);
  profiles.charge(Jobs{1, 2}, at(12), used(12, 12), {});
  EXPECT_NEAR(total_seconds(profiles.report(1).time()), 9, 1e-3);
  EXPECT_NEAR(total_seconds(profiles.report(2).time()), 3, 1e-3);
}

TEST(JobProfiles, OnlyTheHottestRegionsAreReportedOrOutliveTheJob) {
  JobProfiles profiles(1);
  for (uint32_t region = 1; region <= 1000; ++region)
    profiles.count_visits(1, std::array{RegionVisits{region, region}});
  const pb::JobProfile running = profiles.report(1);
  EXPECT_EQ(running.visits(), 500500);
  ASSERT_EQ(running.hot_regions_size(), JobProfiles::kHotRegions);
  EXPECT_EQ(running.hot_regions(0), 1000);
  EXPECT_EQ(running.hot_visits(1), 999);

  profiles.charge({}, at(1), {}, {});
  EXPECT_EQ(profiles.report(1).SerializeAsString(), running.SerializeAsString());
}

}  // namespace
}  // namespace ferry
