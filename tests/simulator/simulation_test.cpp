#include "simulator/simulation.h"

#include <gtest/gtest.h>

#include <set>

#include "base/units.h"

namespace ferry::simulator {
namespace {

// In `seeds` seeds from this one on, every promise must hold, and each of `expected` must be seen.
void expect_promises_kept(Variation variation, uint64_t seeds,
                          const std::vector<Sighting>& expected) {
  Sightings seen;
  for (; seeds > 0; --seeds, ++variation.seed) {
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

// A test that names a large seed keeps the farm and the kinds of fault with which a bug once
// showed. It does not replay that bug, which has a unit test or a scripted test of its own.

TEST(Simulation, RendersWholeFramesWithoutFaults) {
  expect_promises_kept(
      {.faults = "none"}, 30,
      {kFrame, kPreview, kHop, kFetchedPage, kPageReferral, kSteal, kRefusal, kCancel});
}

TEST(Simulation, SurvivesLostWorkers) {
  expect_promises_kept({.faults = "kill-worker,lose-worker,crash-in-write"}, 30,
                       {kRetry, kShortOfCopies, kCrashInWrite, kReplica, kAssignedReplica});
}

TEST(Simulation, WritesEveryFrameOfASequence) {
  expect_promises_kept({.sequences = true}, 30, {kFrame, kTakeover, kSceneGone});
  expect_promises_kept({.store = true, .sequences = true}, 10, {kFrame, kSceneGone});
}

TEST(Simulation, KeepsThePromisesWhenEveryFrameBeginsWithAPilot) {
  expect_promises_kept({.pilots = true}, 30, {kFrame, kPilot, kTakeover, kRetry});
  expect_promises_kept({.store = true, .pilots = true}, 10, {kFrame, kPilot});
}

TEST(Simulation, KeepsThePromisesWhenEveryFrameHasALightCache) {
  expect_promises_kept({.caches = true}, 30, {kFrame, kLightCache, kTakeover, kRetry});
}

TEST(Simulation, KeepsThePromisesOfLightCachesWithAStoreAndPilots) {
  expect_promises_kept({.store = true, .pilots = true, .caches = true}, 12, {kLightCache, kPilot});
}

TEST(Simulation, KeepsHitsBetweenFramesWithOtherLightCaches) {
  expect_promises_kept({.faults = "none", .relights = true, .caches = true}, 10,
                       {kLightCache, kReuse});
}

TEST(Simulation, SurvivesMassLossAndChurn) {
  for (const uint32_t copies : {2, 3})
    expect_promises_kept({.faults = "mass-loss,reclaim,churn", .copies = copies}, 8,
                         {kShortOfCopies, kFrame});
}

TEST(Simulation, LosesNothingWithAStoreHoweverManyWorkersGo) {
  expect_promises_kept({.faults = "mass-loss,reclaim,churn,lose-all,kill-leader", .store = true},
                       10, {kFrame, kShelving, kDealing});
}

TEST(Simulation, KeepsThePromisesThroughTheFaultsOfAStore) {
  expect_promises_kept({.store = true}, 20, {kFrame, kStoreTrouble, kDealing});
}

// About one seed in ten has such a frame, and which they are changes with the roles.
TEST(Simulation, KeepsThePromisesWhileAFrameAwaitsItsStoreAmongMixedFaults) {
  Variation variation{.memory = 64 * kMegabyte, .store = true};
  for (int seen = 0; seen < 2; ++variation.seed) {
    ASSERT_LE(variation.seed, 200);
    fmt::print(stderr, "{}\n", variation.replay_command());
    const Outcome outcome = simulate(variation.scenario());
    ASSERT_EQ(outcome.violation, "");
    if (outcome.sightings[kAwaitedStore] > 0) ++seen;
  }
}

TEST(Simulation, EndsNoJobWhileItsStoreTakesNothing) {
  expect_promises_kept(
      {.faults = "store-full,store-down,lose-worker", .memory = 64 * kMegabyte, .store = true}, 15,
      {kFrame, kAwaitedStore});
}

TEST(Simulation, CollectsFromAStoreWhatIsRemovedAndNothingElse) {
  expect_promises_kept({.janitor = true, .store = true}, 10, {kStoreCollection, kTakeover, kFrame});
}

TEST(Simulation, RelightsExactlyThroughFaults) {
  expect_promises_kept({.relights = true}, 16, {kFrame, kReuse, kSteal, kRetry});
}

TEST(Simulation, RelightsCutInstancesExactly) {
  expect_promises_kept({.faults = "kill-worker", .tight = true, .relights = true}, 3,
                       {kFrame, kReuse});
}

TEST(Simulation, SurvivesLostLeaders) {
  expect_promises_kept({.faults = "kill-leader,lose-leader,pause-leader,etcd-doubt,fickle-client"},
                       30, {kTakeover, kRepeatedSubmit});
}

TEST(Simulation, TakesBackWhatEtcdForgets) {
  expect_promises_kept({.faults = "etcd-rewind,kill-leader,etcd-doubt,fickle-client"}, 30,
                       {kTakeover, kRepeatedSubmit, kCancel});
  expect_promises_kept({.faults = "etcd-rewind", .janitor = true, .wrangler = true}, 15,
                       {kSceneGone, kCollection, kDrain});
}

TEST(Simulation, NoCountFallsIfAWorkerIsLostAsEtcdGoesBackInTime) {
  for (const uint64_t seed : {121001098, 121001119})
    expect_promises_kept({.seed = seed, .faults = "rewind-and-loss"}, 1, {kTakeover});
  expect_promises_kept({.faults = "rewind-and-loss"}, 30, {kTakeover, kLossInARewind});
}

TEST(Simulation, SharesTheFarmBesideAFlood) {
  expect_promises_kept({.faults = "kill-leader,kill-worker", .flood = true}, 9,
                       {kRivalry, kTakeover});
}

TEST(Simulation, SharesTheFarmWithASmallJobBesideAFlood) {
  for (const uint64_t seed : {91500030, 91500054})
    expect_promises_kept({.seed = seed, .flood = true}, 1, {kRivalry});
}

TEST(Simulation, TracesInstancesThatNearlyFillTheFarm) {
  expect_promises_kept({.faults = "kill-worker,kill-leader,partition", .tight = true}, 12,
                       {kHop, kShortOfMemory});
}

TEST(Simulation, KeepsThePromisesOnANearlyFullFarmThroughEveryFault) {
  expect_promises_kept({.tight = true}, 12, {kFrame, kShortOfMemory});
}

TEST(Simulation, CallsNoWorkerDrainedWhileAShotIsOnItsWayToIt) {
  expect_promises_kept({.seed = 92700538, .janitor = true, .wrangler = true, .bakes = true}, 1, {});
}

TEST(Simulation, PausesForLostRegionsAndResumes) {
  expect_promises_kept({.faults = "lose-region"}, 40, {kPause, kLongPause, kResumption, kLostTile});
}

TEST(Simulation, RepairsBadDisks) {
  expect_promises_kept(
      {.faults = "old-disk,empty-disk,full-disk,corrupt-disk,failing-disk,blackout"}, 30,
      {kDamageFound, kShortOfCopies});
}

TEST(Simulation, SurvivesDisksThatFillInMidFrame) {
  expect_promises_kept({.faults = "full-disk", .memory = 64 * kMegabyte}, 240, {kFrame});
}

TEST(Simulation, GoesOnWithoutADiskThatGarblesItsWrites) {
  expect_promises_kept({.faults = "garbling-disk,outcast"}, 30, {kFrame});
}

TEST(Simulation, GoesOnWithoutADiskThatHangs) {
  expect_promises_kept({.faults = "hung-disk,slow-disk"}, 40,
                       {kHungDisk, kThawedDisk, kSlowDisk, kShortOfCopies, kFrame});
}

TEST(Simulation, TakesNoDiskForHungWhenAllAreBusy) {
  expect_promises_kept({.faults = "busy-disks"}, 20, {kBusyDisks, kFrame});
}

TEST(Simulation, CollectsWhatIsRemovedAndNothingElse) {
  expect_promises_kept({.janitor = true}, 30, {kSceneGone, kCollection, kTakeover, kFrame});
}

TEST(Simulation, RefusesShotsBeforeTheyFillTheDisksAndEmptiesAFullFarm) {
  expect_promises_kept({.hoarder = true}, 6, {kCollection, kTakeover});
}

TEST(Simulation, TakesAHoardOfShotsOffTheDisksIfItHasAStore) {
  expect_promises_kept({.hoarder = true, .store = true}, 3, {kCollection});
}

TEST(Simulation, ChangesJobsAndWorkersWithNoFaultToBlame) {
  expect_promises_kept({.faults = "none", .wrangler = true}, 20,
                       {kPauseByRequest, kConflict, kSuccession, kDrain, kRetirement, kMove});
}

TEST(Simulation, ChangesJobsAndWorkersThroughFaults) {
  expect_promises_kept({.wrangler = true}, 40,
                       {kPauseByRequest, kConflict, kDrain, kRetirement, kMove, kTakeover});
}

TEST(Simulation, KeepsThePromisesOnOneSmallWorker) {
  expect_promises_kept({.workers = 1, .memory = kMegabyte / 2}, 20, {kFrame});
}

TEST(Simulation, TakesScenesInTurnsWhenTheyDoNotFit) {
  for (uint64_t first = 1; first <= 20; first += 4)
    expect_promises_kept({.seed = first, .rivals = true}, 4, {kTurn});
}

TEST(Simulation, FinishesLargeOrdersInTimeOnOneSmallWorker) {
  for (const uint64_t seed : {110038, 120040, 7300393})
    expect_promises_kept({.seed = seed, .rivals = true}, 1, {kTurn});
}

TEST(Simulation, WastesTooLittleOnRivalScenesToBeLate) {
  expect_promises_kept({.seed = 96000242, .rivals = true}, 1, {});
}

TEST(Simulation, ShowsProgressWithManyJobsOnATightFarm) {
  expect_promises_kept({.seed = 94001297, .tight = true}, 1, {});
}

TEST(Simulation, DrainsNoFailingDiskThatHasTheLastCopyOfACancelledJobsTile) {
  expect_promises_kept({.seed = 97003883, .faults = "failing-disk,one-way-cut", .wrangler = true},
                       1, {});
}

TEST(Simulation, LetsDrainingWorkersChangePlacesWithOneThatIsCutOff) {
  expect_promises_kept(
      {.seed = 84010026, .workers = 4, .faults = "outcast,hermit,one-way-cut", .wrangler = true}, 1,
      {});
}

TEST(Simulation, KeepsTheRaysOfATinyWorkerWithinItsBudget) {
  expect_promises_kept({.seed = 91300554, .janitor = true}, 1, {});
}

TEST(Simulation, SeesTheFarmFormHoweverItsDrawsFall) {
  expect_promises_kept({.seed = 92022141}, 1, {kFrame});
}

TEST(Simulation, GetsRoundAWorkerThatStaysCutOff) {
  expect_promises_kept({.faults = "outcast"}, 30, {kQuarantine});
}

TEST(Simulation, KeepsThePromisesBesideAFloodThroughMixedFaults) {
  expect_promises_kept({.seed = 93005007, .flood = true}, 1, {kFrame});
}

TEST(Simulation, ReturnsRaysThatASlowWorkerCannotTake) {
  expect_promises_kept(
      {.workers = 12, .faults = "slow-worker,pause-worker", .memory = kMegabyte / 2}, 24,
      {kReturn, kShedding, kRetry, kSpeculation});
}

TEST(Simulation, GeneratesTheHarborThroughFaults) {
  Scenario scenario =
      Variation{.faults = "kill-worker,kill-leader", .memory = 512 * kMegabyte}.scenario();
  scenario.generates_harbor = true;
  const Outcome outcome = simulate(scenario);
  EXPECT_EQ(outcome.violation, "");
  EXPECT_GT(outcome.sightings[kHarbor], 0U);
}

TEST(Simulation, BakesASourceThroughFaults) {
  expect_promises_kept({.bakes = true}, 30, {kBakedTask, kFailedTask, kReceipt, kTakeover, kFrame});
  expect_promises_kept({.janitor = true, .bakes = true}, 10, {kBakedTask, kCollection});
}

TEST(Simulation, RunsAThousandWorkers) {
  expect_promises_kept(
      {.seed = 2, .workers = 1000, .faults = "kill-worker,lose-worker,kill-leader"}, 1,
      {kFrame, kHop});
}

TEST(Simulation, ReplaysASeedExactly) {
  std::set<uint64_t> traces;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const uint64_t trace = simulate(Variation{seed}.scenario()).trace;
    EXPECT_EQ(simulate(Variation{seed}.scenario()).trace, trace) << "seed " << seed;
    EXPECT_TRUE(traces.insert(trace).second);
  }
}

class MixedFaults : public ::testing::TestWithParam<uint64_t> {};

TEST_P(MixedFaults, KeepThePromises) {
  constexpr uint64_t kSeeds = 40;
  expect_promises_kept({.seed = 1000 + GetParam() * kSeeds}, kSeeds, {kFrame});
}

INSTANTIATE_TEST_SUITE_P(Simulation, MixedFaults, ::testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace ferry::simulator
