#include <gmock/gmock.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;

// Six workers, which share their machines in pairs.
class CutMachines : public ::testing::Test {
 protected:
  explicit CutMachines(const std::vector<std::string>& domains = {"a", "a", "b", "b", "c", "c"})
      : workers_(domains) {
    for (WorkerNumber worker = 0; worker < 6; ++worker)
      workers_.heartbeat(worker).set_machine(fmt::format("m{}", worker / 2));
  }

  const std::vector<WorkerNumber>& up() { return workers_.get().up(); }

  TestMembership workers_;
};

TEST_F(CutMachines, GoOutWholeAndStayOutUntilTheyHaveReachedTheirAccusers) {
  workers_.heartbeat(0).add_unreachable(2);
  workers_.run_for(1400ms);
  EXPECT_THAT(up(), ElementsAre(0, 1, 4, 5));
  EXPECT_EQ(workers_.get().info(3).trouble(), "its machine m1 and m0 cannot reach each other");
  EXPECT_EQ(workers_.get().info(3).quarantine(), pb::WorkerInfo::CUT);
  workers_.heartbeat(0).clear_unreachable();
  workers_.run_for(1min);
  EXPECT_THAT(up(), ElementsAre(0, 1, 4, 5));
  workers_.heartbeat(3).add_reached(0);
  workers_.run_for(200ms);
  EXPECT_THAT(up(), ElementsAre(0, 1, 3, 4, 5));
}

TEST_F(CutMachines, TheOneWithMostCutsGoesOutAndTheOneThatItKeptOutComesBack) {
  workers_.heartbeat(0).add_unreachable(2);
  workers_.run_for(2s);
  workers_.heartbeat(1).add_unreachable(4);
  workers_.run_for(4s);
  EXPECT_THAT(up(), ElementsAre(2, 3, 4, 5));
}

TEST_F(CutMachines, OfTwoEndsTheOneWhoseOtherLinksAreCongestedGoesOut) {
  pb::Congestion& link = *workers_.heartbeat(0).add_congestion();
  link.set_peer(4);
  link.set_wait_ms(1000);
  link.set_bytes(kKilobyte);
  workers_.heartbeat(0).add_unreachable(2);
  workers_.run_for(3s);
  EXPECT_THAT(up(), ElementsAre(2, 3, 4, 5));
}

TEST_F(CutMachines, ACutWithinOneCostsOneWorker) {
  workers_.heartbeat(0).add_unreachable(1);
  workers_.run_for(1min);
  EXPECT_THAT(up(), ElementsAre(0, 2, 3, 4, 5));
  EXPECT_EQ(workers_.get().info(1).trouble(), "it and worker-0 cannot reach each other");
}

TEST_F(CutMachines, BriefReportsThatFollowEachOtherPutNobodyOut) {
  for (WorkerNumber worker = 0; worker < 5; ++worker) {
    workers_.heartbeat(worker).add_unreachable(5);
    workers_.run_for(600ms);
    workers_.heartbeat(worker).clear_unreachable();
    EXPECT_EQ(up().size(), 6);
  }
}

TEST_F(CutMachines, AWorkerStaysUpWhileItHandsOverLastCopies) {
  size_t last_copies = 30;
  workers_.get().count_last_copies_with(
      [&](WorkerNumber worker) { return worker == 2 ? last_copies : 0; });
  workers_.heartbeat(0).add_unreachable(2);
  for (; last_copies > 1; --last_copies) workers_.run_for(1s);
  EXPECT_THAT(workers_.get().leaving(), ElementsAre(2));
  EXPECT_THAT(workers_.get().writable(), ElementsAre(4, 5)) << "m0 could not fetch them";
  last_copies = 0;
  workers_.run_for(400ms);
  EXPECT_THAT(up(), ElementsAre(0, 1, 4, 5));
  EXPECT_EQ(workers_.get().writable(), up());

  last_copies = 1;
  workers_.run_for(400ms);
  EXPECT_THAT(workers_.get().leaving(), ElementsAre(2));
  workers_.run_for(kRepairDelay);
  EXPECT_FALSE(workers_.get().is_up(2)) << "it gets nowhere, so the leader must rescue them";
}

class CutMachinesInRacks : public CutMachines {
 protected:
  CutMachinesInRacks() : CutMachines({"a", "a", "a", "a", "b", "b"}) {}
};

TEST_F(CutMachinesInRacks, OneGoesOutAndNotItsRackNorTheLastOfAnother) {
  workers_.heartbeat(0).add_unreachable(4);
  workers_.run_for(2s);
  EXPECT_THAT(up(), ElementsAre(2, 3, 4, 5));
}

}  // namespace
}  // namespace ferry::testing
