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
  JobProfiles sheets(2);
  sheets.charge({}, at(100), used(50, 40), meter.waits(at(100)));
  meter.wait(at(100), Wait::kForScene);
  meter.wait(at(101), Wait::kForPages);
  meter.begin_turn(at(101));
  sheets.charge(Jobs{7}, at(110), used(56, 45), meter.waits(at(110)));

  const pb::TimeSpent time = sheets.report(7).time();
  EXPECT_EQ(time.working().shading(), 5);
  EXPECT_EQ(time.working().other(), 1);
  EXPECT_EQ(time.waiting().for_scene(), 2);
  EXPECT_EQ(time.waiting().for_pages(), 9);
  EXPECT_EQ(time.held_up(), 3);
  EXPECT_EQ(total_seconds(time), 20);
}

TEST(JobProfiles, JobsShareOnlyTheTimeForWhichTheyRunTogether) {
  JobProfiles sheets(1);
  sheets.charge(Jobs{1}, at(4), used(4, 4), {});
  sheets.charge(Jobs{1, 2}, at(10), used(10, 10), {});
  sheets.charge({}, at(20), used(11, 11), {});
  EXPECT_EQ(total_seconds(sheets.report(1).time()), 7);
  EXPECT_EQ(total_seconds(sheets.report(2).time()), 3);
}

TEST(JobProfiles, JobsShareTheTimeAsTheyDidTheTurns) {
  JobProfiles sheets(1);
  sheets.count_turn(1, 6s);
  sheets.count_turn(2, 2s);
  sheets.charge(Jobs{1, 2}, at(12), used(12, 12), {});
  EXPECT_NEAR(total_seconds(sheets.report(1).time()), 9, 1e-3);
  EXPECT_NEAR(total_seconds(sheets.report(2).time()), 3, 1e-3);
}

TEST(JobProfiles, OnlyTheHottestRegionsAreReportedOrOutliveTheJob) {
  JobProfiles sheets(1);
  for (uint32_t region = 1; region <= 1000; ++region) sheets.count_visits(1, region, region);
  const pb::JobProfile running = sheets.report(1);
  EXPECT_EQ(running.visits(), 500500);
  ASSERT_EQ(running.hot_regions_size(), JobProfiles::kHotRegions);
  EXPECT_EQ(running.hot_regions(0), 1000);
  EXPECT_EQ(running.hot_visits(1), 999);

  sheets.charge({}, at(1), {}, {});
  EXPECT_EQ(sheets.report(1).SerializeAsString(), running.SerializeAsString());
}

}  // namespace
}  // namespace ferry
