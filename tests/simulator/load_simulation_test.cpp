#include "simulator/load/load_simulation.h"

#include <gtest/gtest.h>

// The times here are simulated, so they are the same on every machine.
namespace ferry::simulator {
namespace {

using enum LoadScenario::Fault;

LoadScenario small_farm() { return {.workers = 48, .width = 960, .height = 540}; }

TEST(LoadSimulation, HotWorkersWithLittleMemoryThrowNothingAway) {
  LoadScenario load{.workers = 100, .memory = 48 * kMegabyte, .width = 960, .height = 540};
  load.samples = 4;
  load.rounds = {"waterfront+aerial"};
  for (const FrameReport& frame : simulate_load(load)) {
    EXPECT_GT(frame.counters.returned_rays(), 0U);
    EXPECT_EQ(frame.counters.retried_paths(), 0U);
  }
}

TEST(LoadSimulation, ALostMachineCostsOnlyThePixelsThatWaitedForIt) {
  LoadScenario load = small_farm();
  load.fault = kLoseHottestMachine;
  load.fault_at = 0.2;
  const std::vector<FrameReport> frames = simulate_load(load);
  EXPECT_GT(frames[1].counters.lost_worker_paths(), 0U);
  EXPECT_EQ(frames[1].counters.timed_out_paths(), 0U);
  EXPECT_GT(frames[1].retries.lost_worker(), 0);
  EXPECT_LT(frames[1].share_traced_again, 0.2);
  EXPECT_LT(frames[1].seconds, frames[0].seconds + 5);
}

TEST(LoadSimulation, SeveralNewJobsHaveTheirPreviewsBeforeAnyRunsOn) {
  LoadScenario load{.workers = 12, .width = 640, .height = 360};
  load.samples = 16;
  load.replica_percent = 30;
  load.rounds = {"waterfront", "aerial", "waterfront+aerial+waterfront+aerial"};
  const std::vector<FrameReport> frames = simulate_load(load);
  // The four first passes are about a second's work.
  for (const FrameReport& frame : std::span(frames).last(4)) EXPECT_LT(frame.preview_seconds, 1.7);
}

TEST(LoadSimulation, AFrameWaitsForItsPilotUnlessItsViewWasJustTraced) {
  LoadScenario load{.workers = 8, .width = 640, .height = 360};
  load.samples = 12;
  load.replica_percent = 30;
  load.rounds = {"waterfront", "waterfront", "waterfront/4",
                 "waterfront", "aerial/4",   "waterfront"};
  std::vector<bool> waited;
  for (const FrameReport& frame : simulate_load(load)) {
    if (frame.paths < 1'000'000) continue;
    EXPECT_GT(frame.pilot_seconds, 0);
    EXPECT_LT(frame.pilot_seconds, 0.3);
    waited.push_back(frame.begun_seconds >= frame.pilot_seconds);
  }
  EXPECT_EQ(waited, std::vector({true, false, false, true}));
}

// A frame has as many paths for each thread as on the studio's farm.
TEST(LoadSimulation, ADepartmentsWorkingFramesOvertakeItsFinalsThoughAMachineIsLost) {
  LoadScenario load{
      .workers = 12, .workers_per_machine = 1, .threads = 4, .width = 640, .height = 384};
  load.department = {.artists = 40, .seconds = 150};
  load.fault = kLoseHottestMachine;
  const std::vector<FrameReport> frames = simulate_load(load);
  ASSERT_GT(frames.size(), 10);
  for (const FrameReport& frame : frames) {
    EXPECT_GT(frame.seconds, 1);
    EXPECT_LT(frame.seconds, 30);
  }
}

TEST(LoadSimulation, RaysOnBrokenLinksAreNotLeftToTimeOut) {
  LoadScenario load = small_farm();
  load.samples = 16;
  load.rounds = {"aerial"};
  load.fault = kBreakLinks;
  const FrameReport frame = simulate_load(load).front();
  EXPECT_GT(frame.counters.dropped_paths(), 0U);
  EXPECT_EQ(frame.counters.retried_paths(), frame.counters.dropped_paths());
}

TEST(LoadSimulation, RaysThatContradictTheSceneEveryTimeFailTheirJob) {
  LoadScenario load{.workers = 4, .width = 320, .height = 180};
  load.rounds = {"aerial"};
  load.fault = kDamageScene;
  load.fault_at = 0.1;
  EXPECT_NE(simulate_load(load).front().failure.find("contradicted the scene"), std::string::npos);
}

}  // namespace
}  // namespace ferry::simulator
