#include "coordinator/relief.h"

#include <gtest/gtest.h>

#include <numeric>

namespace ferry {
namespace {

constexpr WorkerNumber kWorkers = 8;
constexpr uint32_t kRegionsEach = 100;
constexpr uint32_t kRegions = kWorkers * kRegionsEach;

class ReliefTest : public ::testing::Test {
 protected:
  ReliefTest() {
    for (uint32_t region = 0; region < kRegions; ++region) {
      servers_.push_back(static_cast<WorkerNumber>(region / kRegionsEach));
    }
    std::iota(candidates_.begin(), candidates_.end(), 0);
  }

  // A period in which so many rays are forwarded for each of the regions [first, end).
  bool forward(uint32_t first, uint32_t end, uint32_t rays, uint64_t visits_a_ray = 4) {
    pb::Traffic traffic;
    for (uint32_t region = first; region < end; ++region) {
      traffic.add_regions(region);
      traffic.add_forwarded(rays);
    }
    traffic.set_visits(visits_a_ray * rays * (end - first));
    relief_.hear(0, traffic);
    return review();
  }

  bool review() {
    now_ += traffic_period(kWorkers);
    return relief_.review({servers_, candidates_, 256 * kKilobyte, replica_bytes_}, now_);
  }

  std::map<uint32_t, std::vector<uint32_t>> duties() const {
    std::map<uint32_t, std::vector<uint32_t>> duties;
    const pb::ReliefPlan& plan = relief_.plan();
    for (int i = 0; i < plan.regions_size(); ++i)
      duties[plan.deputies(i)].push_back(plan.regions(i));
    return duties;
  }

  Relief relief_{kRegions};
  std::vector<WorkerNumber> servers_;
  std::vector<WorkerNumber> candidates_ = std::vector<WorkerNumber>(kWorkers);
  uint64_t replica_bytes_ = 100 * kMegabyte;
  Instant now_;
};

TEST_F(ReliefTest, EvenOrTriflingTrafficNeedsNoDeputy) {
  EXPECT_FALSE(forward(0, kRegions, 10'000));
  relief_ = Relief(kRegions);
  EXPECT_FALSE(forward(0, 80, 10'000, 10'000));
}

TEST_F(ReliefTest, ASwampedServersRegionsAreDealtOutInEqualRunsAndThenStay) {
  EXPECT_TRUE(forward(0, 80, 10'000));
  EXPECT_EQ(duties().size(), kWorkers - 1U);
  for (const auto& [deputy, regions] : duties()) {
    EXPECT_NE(deputy, 0U);
    EXPECT_EQ(regions.size(), 10U);
    EXPECT_EQ(regions.back() - regions.front(), 9U);
  }
  for (int period = 0; period < 20; ++period) EXPECT_FALSE(forward(0, 80, 10'000));
}

TEST_F(ReliefTest, OneVeryHotRegionGetsManyDeputies) {
  forward(5, 6, 1'000'000);
  EXPECT_EQ(duties().size(), kWorkers - 1U);
}

TEST_F(ReliefTest, DutiesTakeAThirdOfAWorkersReplicasAtMost) {
  replica_bytes_ = 12 * 256 * kKilobyte;
  for (int period = 0; period < 5; ++period) forward(0, 80, 10'000);
  ASSERT_FALSE(duties().empty());
  for (const auto& entry : duties()) EXPECT_EQ(entry.second.size(), 4U);
}

TEST_F(ReliefTest, ADeputyIsReadyOnlyWhileItSaysThatItHasTheRegion) {
  forward(0, 80, 10'000);
  const auto ready = [&] { return std::ranges::count(relief_.plan().ready(), true); };
  EXPECT_EQ(ready(), 0);
  pb::Traffic traffic;
  traffic.add_duties_at_hand(duties().at(3).front());
  relief_.hear(4, traffic);
  EXPECT_FALSE(review());
  relief_.hear(3, traffic);
  EXPECT_TRUE(review());
  EXPECT_EQ(ready(), 1);
  relief_.hear(3, {});
  EXPECT_TRUE(review());
  EXPECT_EQ(ready(), 0);
}

TEST_F(ReliefTest, ALostOrRestartedDeputyIsDismissedAtOnce) {
  forward(0, 80, 10'000);
  candidates_.pop_back();
  relief_.forget_worker(2);
  EXPECT_TRUE(review());
  EXPECT_EQ(duties().size(), kWorkers - 3U);
  EXPECT_FALSE(duties().contains(2) || duties().contains(kWorkers - 1));
}

TEST_F(ReliefTest, DutiesOutlastAPauseButNotAChangeOfView) {
  forward(0, 80, 10'000);
  for (int period = 0; period < 100; ++period) EXPECT_FALSE(review());
  for (int period = 0; period < 80; ++period) forward(300, 380, 10'000);
  ASSERT_FALSE(duties().empty());
  for (const auto& entry : duties()) EXPECT_GE(entry.second.front(), 300U);
}

}  // namespace
}  // namespace ferry
