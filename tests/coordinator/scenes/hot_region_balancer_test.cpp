#include "coordinator/scenes/hot_region_balancer.h"

#include <gtest/gtest.h>

#include <numeric>

namespace ferry {
namespace {

constexpr WorkerNumber kWorkers = 8;
constexpr uint32_t kRegionsEach = 100;
constexpr uint32_t kRegions = kWorkers * kRegionsEach;

class HotRegionBalancerTest : public ::testing::Test {
 protected:
  HotRegionBalancerTest() {
    for (uint32_t region = 0; region < kRegions; ++region) {
      servers_.push_back(static_cast<WorkerNumber>(region / kRegionsEach));
    }
    std::iota(candidates_.begin(), candidates_.end(), 0);
    start_afresh();
  }

  void start_afresh() {
    balancer_ = HotRegionBalancer(kRegions, now_);
    while (!review()) continue;
  }

  // A period in which so many rays are forwarded for each of the regions [first, end), and take
  // that share of the farm's time. The rays of the first hundred regions are `dearer` than the
  // rest.
  bool forward(uint32_t first, uint32_t end, uint32_t rays, double share = 1, uint32_t dearer = 1) {
    std::vector<pb::Traffic> traffic(kWorkers);
    double all = 0;
    for (uint32_t region = first; region < end; ++region) {
      traffic[0].add_regions(region);
      traffic[0].add_forwarded(rays);
      const uint64_t time = rays * (region < 100 ? dearer : 1);
      pb::Traffic& server = traffic[servers_[region]];
      server.set_guest_microseconds(server.guest_microseconds() + time);
      all += static_cast<double>(time);
    }
    for (WorkerNumber worker = 0; worker < kWorkers; ++worker) {
      traffic[worker].set_busy_microseconds(static_cast<uint64_t>(all / share / kWorkers));
      balancer_.hear(worker, traffic[worker]);
    }
    return review();
  }

  bool review() {
    now_ += traffic_period(kWorkers);
    return balancer_.review({servers_, candidates_, 256 * kKilobyte, replica_bytes_}, now_);
  }

  std::map<uint32_t, std::vector<uint32_t>> assigned() const {
    std::map<uint32_t, std::vector<uint32_t>> assigned;
    const pb::ReplicaAssignments& plan = balancer_.plan();
    for (int i = 0; i < plan.regions_size(); ++i)
      assigned[plan.assignees(i)].push_back(plan.regions(i));
    return assigned;
  }

  HotRegionBalancer balancer_{kRegions, {}};
  std::vector<WorkerNumber> servers_;
  std::vector<WorkerNumber> candidates_ = std::vector<WorkerNumber>(kWorkers);
  uint64_t replica_bytes_ = 100 * kMegabyte;
  Instant now_;
};

TEST_F(HotRegionBalancerTest, EvenOrTriflingTrafficNeedsNoAssignee) {
  EXPECT_FALSE(forward(0, kRegions, 10'000));
  start_afresh();
  EXPECT_FALSE(forward(0, 80, 10'000, 0.05));
}

TEST_F(HotRegionBalancerTest, DearRaysWeighMoreAndAServerWithTimeToSpareGetsItsRegionsBack) {
  EXPECT_TRUE(forward(0, kRegions, 10'000, 1, 3));
  for (const auto& entry : assigned()) EXPECT_LT(entry.second.back(), 100U);
  for (int period = 0; period < 40; ++period) forward(0, kRegions, 10'000, 0.1, 3);
  EXPECT_TRUE(assigned().empty());
}

TEST_F(HotRegionBalancerTest, AnOverloadedServersRegionsAreDealtOutInEqualRunsAndThenStay) {
  EXPECT_TRUE(forward(0, 80, 10'000));
  EXPECT_EQ(assigned().size(), kWorkers - 1U);
  for (const auto& [assignee, regions] : assigned()) {
    EXPECT_NE(assignee, 0U);
    EXPECT_EQ(regions.size(), 10U);
    EXPECT_EQ(regions.back() - regions.front(), 9U);
  }
  for (int period = 0; period < 20; ++period) EXPECT_FALSE(forward(0, 80, 10'000));
}

TEST_F(HotRegionBalancerTest, ANewViewsOverloadedServerGivesUpRegionsAtOnce) {
  balancer_.set_view("wide");
  for (int period = 0; period < 60; ++period) forward(0, kRegions, 1000, 0.2);
  balancer_.set_view("wide");
  EXPECT_FALSE(forward(0, 80, 10'000, 0.5));
  balancer_.set_view("close");
  EXPECT_TRUE(forward(0, 80, 10'000, 0.5));
}

TEST_F(HotRegionBalancerTest, OneVeryHotRegionGetsManyAssignees) {
  forward(5, 6, 1'000'000);
  EXPECT_EQ(assigned().size(), kWorkers - 1U);
}

TEST_F(HotRegionBalancerTest, AssignmentsTakeAThirdOfAWorkersReplicasAtMost) {
  replica_bytes_ = 12 * 256 * kKilobyte;
  for (int period = 0; period < 5; ++period) forward(0, 80, 10'000);
  ASSERT_FALSE(assigned().empty());
  for (const auto& entry : assigned()) EXPECT_EQ(entry.second.size(), 4U);
}

TEST_F(HotRegionBalancerTest, AnAssigneeIsReadyOnlyWhileItSaysThatItHasTheRegion) {
  forward(0, 80, 10'000);
  const auto ready = [&] { return std::ranges::count(balancer_.plan().ready(), true); };
  EXPECT_EQ(ready(), 0);
  pb::Traffic traffic;
  traffic.add_assigned_at_hand(assigned().at(3).front());
  balancer_.hear(4, traffic);
  EXPECT_FALSE(review());
  balancer_.hear(3, traffic);
  EXPECT_TRUE(review());
  EXPECT_EQ(ready(), 1);
  balancer_.hear(3, {});
  EXPECT_TRUE(review());
  EXPECT_EQ(ready(), 0);
}

TEST_F(HotRegionBalancerTest, ALostOrRestartedAssigneeIsDroppedAtOnce) {
  forward(0, 80, 10'000);
  candidates_.pop_back();
  balancer_.forget_worker(2);
  EXPECT_TRUE(review());
  EXPECT_EQ(assigned().size(), kWorkers - 3U);
  EXPECT_FALSE(assigned().contains(2) || assigned().contains(kWorkers - 1));
}

TEST_F(HotRegionBalancerTest, ANewLeaderKeepsTheAssigneesThatAreAtWork) {
  balancer_ = HotRegionBalancer(kRegions, now_);
  pb::Traffic traffic;
  traffic.add_assigned_at_hand(5);
  balancer_.hear(3, traffic);
  EXPECT_FALSE(review());
  EXPECT_TRUE(review());
  EXPECT_EQ(assigned(), (std::map<uint32_t, std::vector<uint32_t>>{{3, {5}}}));
  EXPECT_TRUE(balancer_.plan().ready(0));
}

TEST_F(HotRegionBalancerTest, AssignmentsOutlastAPauseButNotAChangeOfView) {
  forward(0, 80, 10'000);
  for (int period = 0; period < 100; ++period) EXPECT_FALSE(review());
  for (int period = 0; period < 200; ++period) forward(300, 380, 10'000);
  ASSERT_FALSE(assigned().empty());
  for (const auto& entry : assigned()) EXPECT_GE(entry.second.front(), 300U);
}

}  // namespace
}  // namespace ferry
