#include "coordinator/roster.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(Roster, AGoodbyeTakesEffectAtOnceAndLastsForThatLifeOnly) {
  TestRoster roster({"a", "b", "c"});
  roster.heartbeat(1).set_goodbye(true);
  roster.run_for(200ms);
  roster.heartbeat(1).set_goodbye(false);
  roster.run_for(200ms);
  EXPECT_THAT(roster.get().up(), ElementsAre(0, 2));
  roster.restart(1);
  EXPECT_THAT(roster.get().up(), ElementsAre(0, 1, 2));
}

TEST(Roster, ADrainGivesWayWhileTheRestAreInOneDomain) {
  TestRoster roster({"a", "a", "b", "b"});
  EXPECT_FALSE(roster.get().can_spare([](WorkerNumber worker) { return worker >= 2; }));
  roster.get().set_draining(2, true);
  roster.restart(2);
  EXPECT_THAT(roster.get().leaving(), ElementsAre(2));
  EXPECT_THAT(roster.get().writable(), ElementsAre(0, 1, 3));
  roster.silence(3);
  EXPECT_THAT(roster.get().leaving(), IsEmpty());
  EXPECT_THAT(roster.get().writable(), ElementsAre(0, 1, 2));
}

TEST(Roster, TheHeirToANumberRepeatsNoSessionOrVersionAndIsNotDraining) {
  TestRoster roster({"a", "b", "c"});
  roster.restart(1);
  roster.get().set_draining(1, true);
  const pb::WorkerRecord old = roster.get()[1].record;
  pb::Heartbeat heir = roster.heartbeat(1);
  roster.silence(1);
  roster.get().forget(1);
  EXPECT_EQ(roster.get().known().size(), 2);

  heir.mutable_worker()->set_name("heir");
  roster.heartbeat(1) = heir;
  roster.run_for(1s);
  EXPECT_THAT(roster.get().writable(), ElementsAre(0, 1, 2));
  EXPECT_GT(roster.get()[1].record.session(), old.session());
  EXPECT_GT(roster.get()[1].record.version(), old.version());
}

}  // namespace
}  // namespace ferry::testing
