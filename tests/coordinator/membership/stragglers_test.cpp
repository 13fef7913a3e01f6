#include "coordinator/membership/stragglers.h"

#include <gtest/gtest.h>

#include <set>

namespace ferry {
namespace {

struct Habit {
  double speed = 100'000;  // Rays a second, while it has work.
  double load = 0.5;
  double ray_cost = 1;  // In CPU time, against a usual ray. Whatever else slows it is lack of CPU.
};

class StragglersTest : public ::testing::Test {
 protected:
  // Those that are found slow within the time.
  std::set<WorkerNumber> run(Duration time) {
    std::set<WorkerNumber> found;
    for (const Instant end = now_ + time; now_ < end; now_ += 400ms) {
      for (WorkerNumber worker = 0; worker < kWorkers; ++worker) {
        const Habit habit = stragglers_.is_slow(worker, now_) ? Habit{0, 0} : habits_[worker];
        busy_[worker] += 0.4 * habit.load;
        rays_[worker] += 0.4 * habit.load * habit.speed;
        cpu_[worker] += 0.4 * habit.load * habit.speed * habit.ray_cost / Habit{}.speed;
        const auto duration = [](double seconds) {
          return Duration(static_cast<int64_t>(seconds * 1e6));
        };
        stragglers_.hear(
            worker, 1,
            {static_cast<uint64_t>(rays_[worker]), duration(busy_[worker]), duration(cpu_[worker])},
            now_);
        found.insert(stragglers_.review(now_));
      }
    }
    found.erase(kNoWorker);
    return found;
  }

  static constexpr WorkerNumber kWorkers = 8;
  std::array<Habit, kWorkers> habits_;
  std::array<double, kWorkers> busy_{};
  std::array<double, kWorkers> rays_{};
  std::array<double, kWorkers> cpu_{};
  Instant now_ = Instant{} + 1h;
  Stragglers stragglers_;
};

TEST_F(StragglersTest, LeavesAloneTheBusyAndThoseThatKeepUp) {
  habits_[1] = {40'000, 1};
  habits_[2] = {10'000, 0.3};
  EXPECT_TRUE(run(60s).empty());
}

TEST_F(StragglersTest, LeavesAloneAWorkerWhoseRaysAreCostly) {
  habits_[3] = {10'000, 1, 10};
  EXPECT_TRUE(run(60s).empty());
}

TEST_F(StragglersTest, RelievesASlowBottleneckAndTriesItAgainLater) {
  run(10s);
  habits_[3] = {10'000, 1};
  EXPECT_EQ(run(5s), std::set<WorkerNumber>{3});
  EXPECT_TRUE(run(55s).empty());
  EXPECT_EQ(run(12s), std::set<WorkerNumber>{3});

  habits_[3] = {};
  run(100s);
  EXPECT_TRUE(stragglers_.is_slow(3, now_));
  EXPECT_TRUE(run(60s).empty());
  EXPECT_FALSE(stragglers_.is_slow(3, now_));
}

TEST_F(StragglersTest, RelievesAWorkerThatTracesHardlyAnyRays) {
  habits_[3] = {100, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{3});
  habits_[5] = {0, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{5});
}

TEST_F(StragglersTest, RelievesAWorkerThatStarvesAllTheOthers) {
  habits_.fill({20'000, 0.005});
  EXPECT_TRUE(run(10s).empty());
  habits_[3] = {100, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{3});
}

TEST_F(StragglersTest, IsNotMisledByTheNearlyIdle) {
  habits_.fill({20'000, 0.005});
  habits_[0] = habits_[1] = {};
  habits_[3] = {10'000, 1};
  EXPECT_EQ(run(7s), std::set<WorkerNumber>{3});
}

TEST_F(StragglersTest, LeavesAloneAFarmThatIsSlowAllOver) {
  habits_.fill({100, 1});
  EXPECT_TRUE(run(60s).empty());
}

TEST_F(StragglersTest, NeverRelievesMuchOfTheFarm) {
  habits_[0] = habits_[1] = habits_[2] = {5'000, 1};
  EXPECT_EQ(run(30s).size(), 2);
}

}  // namespace
}  // namespace ferry
