#include "coordinator/membership/membership.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(Membership, AGoodbyeTakesEffectAtOnceAndLastsForThatLifeOnly) {
  TestMembership membership({"a", "b", "c"});
  membership.heartbeat(1).set_goodbye(true);
  membership.run_for(200ms);
  membership.heartbeat(1).set_goodbye(false);
  membership.run_for(200ms);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 2));
  membership.restart(1);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 1, 2));
}

TEST(Membership, ADrainGivesWayWhileTheRestAreInOneDomain) {
  TestMembership membership({"a", "a", "b", "b"});
  EXPECT_FALSE(membership.get().can_spare([](WorkerNumber worker) { return worker >= 2; }));
  membership.get().set_draining(2, true);
  membership.restart(2);
  EXPECT_THAT(membership.get().leaving(), ElementsAre(2));
  EXPECT_THAT(membership.get().writable(), ElementsAre(0, 1, 3));
  membership.silence(3);
  EXPECT_THAT(membership.get().leaving(), IsEmpty());
  EXPECT_THAT(membership.get().writable(), ElementsAre(0, 1, 2));
}

TEST(Membership, TheHeirToANumberRepeatsNoSessionOrVersionAndIsNotDraining) {
  TestMembership membership({"a", "b", "c"});
  membership.restart(1);
  membership.get().set_draining(1, true);
  const pb::WorkerRecord old = membership.get()[1].record;
  pb::Heartbeat heir = membership.heartbeat(1);
  membership.silence(1);
  membership.get().forget(1);
  EXPECT_EQ(membership.get().known().size(), 2);

  heir.mutable_worker()->set_name("heir");
  membership.heartbeat(1) = heir;
  membership.run_for(1s);
  EXPECT_THAT(membership.get().writable(), ElementsAre(0, 1, 2));
  EXPECT_GT(membership.get()[1].record.session(), old.session());
  EXPECT_GT(membership.get()[1].record.version(), old.version());
}

}  // namespace
}  // namespace ferry::testing
