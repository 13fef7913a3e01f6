#include "simulator/simulation.h"

#include <gtest/gtest.h>

#include <set>

#include "base/units.h"

namespace ferry::simulator {
namespace {

struct Sweep {
  uint64_t seeds = 1;
  uint64_t first_seed = 1;
  std::string faults;    // In place of each seed's own,
  uint32_t workers = 0;  // and likewise.
};

// Every promise must hold, and each of `expected` must be seen at least once.
void expect_promises_kept(const Sweep& sweep, const std::vector<Sighting>& expected) {
  Sightings seen;
  for (uint64_t seed = sweep.first_seed; seed < sweep.first_seed + sweep.seeds; ++seed) {
    const Variation variation{seed, sweep.workers, sweep.faults};
    // Said beforehand, since a role's failed assertion ends the program.
    fmt::print(stderr, "{}\n", variation.replay_command());
    const Outcome outcome = simulate(variation.scenario());
    EXPECT_EQ(outcome.violation, "") << variation.replay_command();
    for (size_t i = 0; i < seen.counts.size(); ++i) seen.counts[i] += outcome.sightings.counts[i];
  }
  for (const Sighting sighting : expected)
    EXPECT_GT(seen[sighting], 0U) << kSightingNames[static_cast<size_t>(sighting)];
}

using enum Sighting;

TEST(Simulation, RendersWholeFramesWithoutFaults) {
  expect_promises_kept({.seeds = 30, .faults = "none"},
                       {kFrame, kPreview, kHop, kFetchedPage, kRefusal, kCancel});
}

TEST(Simulation, SurvivesLostWorkers) {
  expect_promises_kept({.seeds = 30, .faults = "kill-worker,lose-worker,crash-in-write"},
                       {kRetry, kShortOfCopies, kCrashInWrite});
}

TEST(Simulation, SurvivesLostLeaders) {
  expect_promises_kept(
      {.seeds = 30, .faults = "kill-leader,lose-leader,pause-leader,etcd-doubt,fickle-client"},
      {kTakeover, kRepeatedSubmit});
}

TEST(Simulation, PausesForLostRegionsAndResumes) {
  expect_promises_kept({.seeds = 40, .faults = "lose-region"},
                       {kPause, kLongPause, kResumption, kLostTile});
}

TEST(Simulation, RepairsBadDisks) {
  expect_promises_kept(
      {.seeds = 30, .faults = "old-disk,empty-disk,full-disk,corrupt-disk,failing-disk,blackout"},
      {kDamageFound, kShortOfCopies});
}

TEST(Simulation, GetsRoundAWorkerThatStaysCutOff) {
  expect_promises_kept({.seeds = 30, .faults = "outcast"}, {kBench, kDeadline});
}

TEST(Simulation, ShedsRaysThatASlowWorkerCannotTake) {
  expect_promises_kept({.seeds = 30, .faults = "slow-worker,pause-worker"}, {kShedding});
}

TEST(Simulation, GeneratesTheHarborThroughFaults) {
  Scenario scenario = Scenario::draw(1);
  scenario.generates_harbor = true;
  scenario.memory = 512 * kMegabyte;
  scenario.set_faults("kill-worker,kill-leader");
  const Outcome outcome = simulate(scenario);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_GT(outcome.sightings[kHarbor], 0U);
}

TEST(Simulation, RunsAThousandWorkers) {
  expect_promises_kept(
      {.first_seed = 2, .faults = "kill-worker,lose-worker,kill-leader", .workers = 1000},
      {kFrame, kHop});
}

TEST(Simulation, ReplaysASeedExactly) {
  std::set<uint64_t> traces;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const uint64_t trace = simulate(Scenario::draw(seed)).trace;
    EXPECT_EQ(simulate(Scenario::draw(seed)).trace, trace) << "seed " << seed;
    EXPECT_TRUE(traces.insert(trace).second);
  }
}

class MixedFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(MixedFaults, KeepThePromises) {
  constexpr uint64_t kSeeds = 40;
  expect_promises_kept({.seeds = kSeeds, .first_seed = 1000 + GetParam() * kSeeds}, {kFrame});
}

INSTANTIATE_TEST_SUITE_P(Simulation, MixedFaults, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace ferry::simulator
