// Who inherits a worker's copies, and who its name.

#include <gtest/gtest.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

TEST(Succession, AWorkerWithNoticeWhoseDiskHangsIsNotSentAway) {
  TestMembership workers({"a", "b", "c"});
  workers.heartbeat(0).set_has_notice(true);
  workers.heartbeat(0).set_disk_wait_ms(9000);
  workers.heartbeat(0).set_recent_disk_wait_ms(9000);
  workers.run_for(1s);
  ASSERT_EQ(workers.get().standing(0), Standing::kHung);
  EXPECT_FALSE(workers.get()[0].may_go());
  for (const WorkerNumber worker : {1, 2}) workers.heartbeat(worker).set_has_notice(true);
  workers.run_for(200ms);
  EXPECT_FALSE(workers.get()[0].may_go());
}

TEST(Succession, WithoutAStoreWorkersAreLeavingThoughNoneStays) {
  TestMembership workers({"a", "b"});
  for (const WorkerNumber worker : {0, 1}) workers.heartbeat(worker).set_has_notice(true);
  workers.run_for(200ms);
  workers.stop(0);
  EXPECT_EQ(workers.get().standing(1), Standing::kLeaving);
  EXPECT_FALSE(workers.get()[1].may_go());
}

TEST(Succession, ANewLeaderKeepsANameForTheProcessThatHadIt) {
  for (const bool is_running : {true, false}) {
    TestMembership farm({"a"});
    if (is_running) farm.open_ports();
    Membership next(farm.context(),
                    {{Membership::record_key(0), farm.get()[0].record.SerializeAsString()}},
                    [](WorkerNumber) {});
    pb::Heartbeat twin = farm.heartbeat(0);
    twin.mutable_worker()->set_address("elsewhere");
    twin.mutable_worker()->set_incarnation(2);
    EXPECT_EQ(next.hear(twin), nullptr);
    farm.run_for(1s);
    next.review();
    farm.run_for(200ms);
    EXPECT_EQ(next.hear(twin) == nullptr, is_running);
  }
}

}  // namespace
}  // namespace ferry::testing
