#include "simulator/simulation.h"

#include <gtest/gtest.h>

#include <set>

namespace ferry::simulator {
namespace {

// Runs these seeds, with these faults in place of their own, and adds up what they saw.
Sightings run_seeds(uint64_t first, uint64_t count, const std::optional<std::string>& faults) {
  Sightings all;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    Scenario scenario = Scenario::draw(seed);
    if (faults) scenario.set_faults(*faults);
    // Said beforehand, since a role's failed assertion ends the program.
    fmt::print(stderr, "ferry_simulator --verbose --seed {}{}\n", seed,
               faults ? " --faults " + *faults : "");
    const Outcome outcome = simulate(scenario);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    for (size_t i = 0; i < all.counts.size(); ++i) all.counts[i] += outcome.sightings.counts[i];
  }
  return all;
}

TEST(Simulation, RendersWholeFramesWithoutFaults) {
  const Sightings seen = run_seeds(1, 20, "none");
  for (const Sighting expected : {Sighting::kFrame, Sighting::kPreview, Sighting::kHop,
                                  Sighting::kFetchedPage, Sighting::kRefusal, Sighting::kCancel}) {
    EXPECT_GT(seen[expected], 0U) << kSightingNames[static_cast<size_t>(expected)];
  }
  EXPECT_EQ(seen[Sighting::kTakeover], 0U);
}

TEST(Simulation, ReplaysASeedExactly) {
  std::set<uint64_t> traces;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const uint64_t trace = simulate(Scenario::draw(seed)).trace;
    EXPECT_EQ(simulate(Scenario::draw(seed)).trace, trace) << "seed " << seed;
    EXPECT_TRUE(traces.insert(trace).second);
  }
}

}  // namespace
}  // namespace ferry::simulator
