#include "coordinator/election/coordinator_registry.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;

TEST(CoordinatorRegistry, OneThatStopsIsStruckOffAndOneThatWakesIsBack) {
  World world;
  Candidate first(world, "first");
  Candidate second(world, "second");
  CoordinatorRegistry firsts(first.options, first.process, first.metadata);
  CoordinatorRegistry seconds(second.options, second.process, second.metadata);
  for (int i = 0; i < 30; ++i) {
    world.run_for(7s);
    ASSERT_THAT(firsts.urls(), ElementsAre("http://first", "http://second"));
  }
  first.process.pause();
  world.run_for(90s);
  EXPECT_THAT(seconds.urls(), ElementsAre("http://second"));
  first.process.resume();
  world.run_for(20s);
  EXPECT_THAT(seconds.urls(), ElementsAre("http://first", "http://second"));
}

}  // namespace
}  // namespace ferry::testing
