#include "coordinator/membership/speeds.h"

#include <gtest/gtest.h>

#include <set>

namespace ferry {
namespace {

struct Habit {
  double speed = 100'000;  // Rays a second, while it has work.
  double load = 0.5;
  double ray_cost = 1;  // In CPU time, against a usual ray. Whatever else slows it is lack of CPU.
  uint32_t probe_microseconds = 10'000;
};

class SpeedsTest : public ::testing::Test {
 protected:
  // Those that are found slow within the time.
  std::set<WorkerNumber> run(Duration time) {
    std::set<WorkerNumber> found;
    for (const Instant end = now_ + time; now_ < end; now_ += 400ms) {
      for (WorkerNumber worker = 0; worker < kWorkers; ++worker) {
        const Habit habit = speeds_.is_straggler(worker, now_) ? Habit{0, 0} : habits_[worker];
        busy_[worker] += 0.4 * habit.load;
        rays_[worker] += 0.4 * habit.load * habit.speed;
        cpu_[worker] += 0.4 * habit.load * habit.speed * habit.ray_cost / Habit{}.speed;
        pb::Heartbeat heartbeat;
        heartbeat.mutable_worker()->set_threads(1);
        heartbeat.mutable_worker()->set_memory(kGigabyte);
        heartbeat.set_rays_traced(static_cast<uint64_t>(rays_[worker]));
        heartbeat.set_busy_microseconds(static_cast<uint64_t>(1e6 * busy_[worker]));
        heartbeat.set_cpu_microseconds(static_cast<uint64_t>(1e6 * cpu_[worker]));
        heartbeat.set_probe_microseconds(habits_[worker].probe_microseconds);
        speeds_.hear(worker, heartbeat, now_);
        for (const WorkerNumber slow : speeds_.review(now_, needed_memory_)) found.insert(slow);
      }
    }
    return found;
  }

  static constexpr WorkerNumber kWorkers = 8;
  std::array<Habit, kWorkers> habits_;
  std::array<double, kWorkers> busy_{};
  std::array<double, kWorkers> rays_{};
  std::array<double, kWorkers> cpu_{};
  Instant now_ = Instant{} + 1h;
  Speeds speeds_;
  uint64_t needed_memory_ = 0;
};

TEST_F(SpeedsTest, LeavesAloneTheBusyAndThoseThatKeepUp) {
  habits_[1] = {40'000, 1};
  habits_[2] = {10'000, 0.3};
  EXPECT_TRUE(run(60s).empty());
}

TEST_F(SpeedsTest, LeavesAloneAWorkerWhoseRaysAreCostly) {
  habits_[3] = {10'000, 1, 10};
  EXPECT_TRUE(run(60s).empty());
}

TEST_F(SpeedsTest, RelievesASlowBottleneckAndTriesItAgainLater) {
  run(10s);
  habits_[3] = {10'000, 1};
  EXPECT_EQ(run(5s), std::set<WorkerNumber>{3});
  EXPECT_TRUE(run(55s).empty());
  EXPECT_EQ(run(12s), std::set<WorkerNumber>{3});

  habits_[3] = {};
  run(100s);
  EXPECT_TRUE(speeds_.is_straggler(3, now_));
  EXPECT_TRUE(run(60s).empty());
  EXPECT_FALSE(speeds_.is_straggler(3, now_));
}

TEST_F(SpeedsTest, RelievesAWorkerThatTracesHardlyAnyRays) {
  habits_[3] = {100, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{3});
  habits_[5] = {0, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{5});
}

TEST_F(SpeedsTest, RelievesAWorkerThatStarvesAllTheOthers) {
  habits_.fill({20'000, 0.005});
  EXPECT_TRUE(run(10s).empty());
  habits_[3] = {100, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{3});
}

TEST_F(SpeedsTest, IsNotMisledByTheNearlyIdle) {
  habits_.fill({20'000, 0.005});
  habits_[0] = habits_[1] = {};
  habits_[3] = {10'000, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{3});
}

TEST_F(SpeedsTest, LeavesAloneAFarmThatIsSlowAllOver) {
  habits_.fill({100, 1});
  EXPECT_TRUE(run(60s).empty());
}

// All get the same CPU time. Those that often rest wait less for it.
TEST_F(SpeedsTest, LeavesAloneTheBusiestOfEqualWorkersThatShareCores) {
  habits_.fill({12'000, 0.25});
  habits_[0] = habits_[1] = habits_[2] = {3'000, 1};
  EXPECT_TRUE(run(60s).empty());
  EXPECT_EQ(speeds_.weight(0), 1);

  habits_[3] = {500, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{3});
}

TEST_F(SpeedsTest, IsNotMisledByWorkersThatHaveACoreToThemselvesInTurn) {
  habits_.fill({3'000, 1});
  run(8s);
  for (Habit& lucky : habits_) {
    lucky.speed = 60'000;
    EXPECT_TRUE(run(2s).empty());
    lucky.speed = 3'000;
  }
}

TEST_F(SpeedsTest, RelievesMostOfTheFarmIfTheRestDoMostOfTheWork) {
  habits_.fill({4'000, 1});
  habits_[0] = habits_[1] = {};
  EXPECT_EQ(run(7s).size(), 6);
}

TEST_F(SpeedsTest, RelievesAWorkerWhoseCoresAreSlow) {
  habits_[3] = {10'000, 1, 10, 100'000};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{3});
}

TEST_F(SpeedsTest, AWeightFollowsALargeDifferenceAndNoSmallOne) {
  for (const auto& [speed, weight] : {std::pair(0.7, 1.0),
                                      {0.5, 0.5},
                                      {0.4, 0.5},
                                      {0.7, 0.5},
                                      {0.9, 1.0},
                                      {0.35, 0.35},
                                      {0.9, 1.0}}) {
    habits_[3] = {speed * Habit{}.speed, 1};
    EXPECT_TRUE(run(8s).empty());
    EXPECT_NEAR(speeds_.weight(3), weight, 0.1 * weight) << speed;
  }
}

TEST_F(SpeedsTest, AWeightFallsAgainToThatOfAStragglerAndRecovers) {
  for (const auto& [speed, weight] :
       {std::pair(0.7, 1.0), {0.5, 0.5}, {0.4, 0.5}, {0.7, 0.5}, {0.3, 0.3}}) {
    habits_[3] = {speed * Habit{}.speed, 1};
    EXPECT_EQ(run(8s), 3 * speed < 1 ? std::set<WorkerNumber>{3} : std::set<WorkerNumber>{});
    EXPECT_NEAR(speeds_.weight(3), weight, 0.1 * weight) << speed;
  }
  // A straggler gets no work, and so shows no speed, until its relief ends.
  habits_[3] = {0.9 * Habit{}.speed, 1};
  for (const Instant end = now_ + 1min; speeds_.is_straggler(3, now_); run(400ms))
    ASSERT_LT(now_, end);
  EXPECT_TRUE(run(8s).empty());
  EXPECT_NEAR(speeds_.weight(3), 1, 0.1);
}

TEST_F(SpeedsTest, NeverRelievesMuchOfAFarmThatNeedsItsMemory) {
  needed_memory_ = kWorkers * kGigabyte;
  habits_[0] = habits_[1] = habits_[2] = {5'000, 1};
  EXPECT_EQ(run(30s).size(), 2);
}

}  // namespace
}  // namespace ferry
