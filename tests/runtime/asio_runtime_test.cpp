#include <gmock/gmock.h>

#include <latch>
#include <thread>

#include "support/real_loop.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;

TEST(AsioRuntime, RunsTasksInOrderOfTimeAndNeverEarly) {
  AsioRuntime runtime("test", 1);
  std::vector<int> order;
  runtime.after(1h, [&] { order.push_back(-1); });
  const Instant start = runtime.now();
  for (const int number : {0, 1}) runtime.after({}, [&, number] { order.push_back(number); });
  runtime.after(20ms, [&] {
    EXPECT_GE(runtime.now() - start, 20ms);
    order.push_back(2);
    runtime.after(1ms, [&] { order.push_back(3); });
  });
  EXPECT_TRUE(order.empty());
  ASSERT_TRUE(run_until(runtime, [&] { return order.size() == 4; }));
  EXPECT_THAT(order, ElementsAre(0, 1, 2, 3));
  EXPECT_GT(start - Instant{}, 24h);
}

TEST(CoalescingTimer, RunsOnceForABurstAndNotAfterItHasGone) {
  AsioRuntime runtime("test", 1);
  std::vector<int> runs;
  CoalescingTimer timer;
  CoalescingTimer().start(runtime, {}, [&] { runs.push_back(-1); });
  for (const int number : {1, 2}) {
    timer.start(runtime, 1ms, [&, number] {
      runs.push_back(number);
      timer.start(runtime, 1ms, [&] { runs.push_back(3); });
    });
  }
  ASSERT_TRUE(run_until(runtime, [&] { return !timer.is_pending(); }));
  EXPECT_THAT(runs, ElementsAre(1, 3));
}

TEST(AsioRuntime, KeepsEveryOneOfManyTimers) {
  AsioRuntime runtime("test", 1);
  int left = 100'000;
  for (int i = 0; i < left; ++i)
    runtime.after(Duration(runtime.random() % 50'000), [&] { --left; });
  EXPECT_TRUE(run_until(runtime, [&] { return left == 0; }));
}

TEST(AsioRuntime, ATaskThatAlwaysAddsItselfStarvesNothing) {
  AsioRuntime runtime("test", 1);
  std::function<void()> again = [&] { runtime.after({}, again); };
  again();
  bool done = false;
  runtime.run_in(
      Runtime::Pool::kDisk, [] {}, [&] { runtime.after(5ms, [&] { done = true; }); });
  EXPECT_TRUE(run_until(runtime, [&] { return done; }));
}

TEST(AsioRuntime, HasAllItsThreadsAtOnceAndFinishesOnTheLoop) {
  constexpr int kThreads = 3 + AsioRuntime::kDiskThreads;
  std::latch together(kThreads);
  AsioRuntime runtime("test", 3);
  int done = 0;
  for (int i = 0; i < kThreads; ++i) {
    runtime.run_in(
        i < 3 ? Runtime::Pool::kCompute : Runtime::Pool::kDisk, [&] { together.arrive_and_wait(); },
        [&, loop = std::this_thread::get_id()] { done += std::this_thread::get_id() == loop; });
  }
  EXPECT_TRUE(run_until(runtime, [&] { return done == kThreads; }));
}

TEST(AsioRuntime, LetsGoOfWhatWorkCapturedBeforeItsResultIsHandled) {
  AsioRuntime runtime("test", 1);
  auto held = std::make_shared<int>();
  const std::weak_ptr<int> watched = held;
  std::string error;
  runtime.offload(
      Runtime::Pool::kCompute, [held = std::move(held)]() -> int { throw Failure("no good"); },
      [&](const Result<int>& result) {
        EXPECT_TRUE(watched.expired());
        error = result.error;
      });
  EXPECT_TRUE(run_until(runtime, [&] { return error == "no good"; }));
}

TEST(AsioRuntime, TakesTasksFromOtherThreads) {
  AsioRuntime runtime("test", 1);
  int count = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < 4) {
    threads.emplace_back([&] {
      for (int i = 0; i < 1000; ++i) runtime.post([&] { ++count; });
    });
  }
  EXPECT_TRUE(run_until(runtime, [&] { return count == 4000; }));
}

}  // namespace
}  // namespace ferry::testing
