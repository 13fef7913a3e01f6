#include "coordinator/jobs/stall_watch.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;

class StallWatchTest : public ::testing::Test {
 protected:
  StallWatchTest() { leader_.run_for(1s); }

  WorkerNumber keeper(pb::TilePlan::Duty duty) const {
    for (const WorkerNumber worker : {0, 1, 2}) {
      pb::Plan plan;
      job_.add_to_plan(worker, 0, plan);
      if (plan.jobs(0).tiles_size() == 1 && plan.jobs(0).tiles(0).duty() == duty) return worker;
    }
    return kNoWorker;
  }

  void report_state(WorkerNumber worker, uint32_t samples) {
    pb::JobReport report;
    report.add_tiles(0);
    report.add_samples(samples);
    job_.hear(worker, report);
  }

  void report_costly_rays() {
    pb::JobReport report;
    report.set_trouble("its rays are costly");
    report.set_is_costly(true);
    for (const WorkerNumber worker : {0, 1, 2}) job_.hear(worker, report);
  }

  void report_trouble(WorkerNumber worker, const std::string& trouble) {
    pb::JobReport report;
    report.set_trouble(trouble);
    job_.hear(worker, report);
  }

  bool is_relieved(WorkerNumber worker) { return job_.stalls().hindered().contains(worker); }

  LeaderParts leader_;
  Job& job_ = leader_.add_job("ann", 16);
};

TEST_F(StallWatchTest, TakesATileFromAFirstKeeperThatGetsNowhere) {
  const WorkerNumber idler = keeper(pb::TilePlan::FIRST);
  leader_.run_for(20s);
  EXPECT_EQ(job_.info(false).reason(), "");
  leader_.run_for(15s);
  EXPECT_TRUE(job_.info(false).stalled());
  EXPECT_THAT(job_.info(false).reason(), HasSubstr("got nowhere"));
  EXPECT_NE(keeper(pb::TilePlan::FIRST), idler);
  EXPECT_NE(keeper(pb::TilePlan::SECOND), idler);

  report_state(keeper(pb::TilePlan::FIRST), 1);
  leader_.run_for(1s);
  EXPECT_FALSE(job_.info(false).stalled());
}

TEST_F(StallWatchTest, TakesATileFromASecondKeeperThatStoresNothing) {
  const WorkerNumber first = keeper(pb::TilePlan::FIRST);
  const WorkerNumber idler = keeper(pb::TilePlan::SECOND);
  report_state(first, 16);
  leader_.run_for(35s);
  EXPECT_EQ(keeper(pb::TilePlan::FIRST), first);
  EXPECT_NE(keeper(pb::TilePlan::SECOND), idler);
}

TEST_F(StallWatchTest, ASecondKeeperIsToldOfItsFirstsStateThoughEveryWorkerIsShunned) {
  pb::JobReport report;
  report.set_trouble("there is too little memory");
  report.set_lacks_room(true);
  for (const WorkerNumber worker : {0, 1, 2}) job_.hear(worker, report);
  leader_.run_for(1s);
  report.add_tiles(0);
  report.add_samples(16);
  job_.hear(keeper(pb::TilePlan::FIRST), report);
  leader_.run_for(5s);
  pb::Plan plan;
  job_.add_to_plan(keeper(pb::TilePlan::SECOND), 0, plan);
  EXPECT_EQ(plan.jobs(0).tiles(0).best(), 16);
}

TEST_F(StallWatchTest, LeavesASlowTileWithOneKeeperForLongerAndLonger) {
  Duration kept{};
  for (int step = 0; step < 360 && kept < 10min; ++step) {
    const WorkerNumber before = keeper(pb::TilePlan::FIRST);
    leader_.run_for(10s);
    kept = keeper(pb::TilePlan::FIRST) == before ? kept + 10s : 0s;
  }
  EXPECT_EQ(kept, 10min);
}

TEST_F(StallWatchTest, LeavesATileWhosePiecesAreBeingFinishedUnlessTheyNeverAddUp) {
  const WorkerNumber first = keeper(pb::TilePlan::FIRST);
  const uint64_t paths = job_.film().paths_left();
  pb::JobReport report;
  const auto finish_a_tenth = [&](uint64_t tenths) {
    report.mutable_counters()->set_finished_paths(paths * tenths / 10);
    report.mutable_counters()->set_cpu_microseconds(tenths);
    job_.hear(first, report);
    leader_.run_for(10s);
  };
  uint64_t tenths = 0;
  while (tenths < 10) {
    finish_a_tenth(++tenths);
    ASSERT_EQ(keeper(pb::TilePlan::FIRST), first);
  }
  while (tenths < 25 && keeper(pb::TilePlan::FIRST) == first) finish_a_tenth(++tenths);
  EXPECT_LT(tenths, 25);
}

TEST_F(StallWatchTest, LeavesATileWhoseRaysAreBeingCastUntilTheyStopOrAreOnlyRetried) {
  for (const bool stop : {true, false}) {
    const WorkerNumber first = keeper(pb::TilePlan::FIRST);
    pb::JobReport report;
    pb::JobCounters& counters = *report.mutable_counters();
    counters.set_cpu_microseconds(1);
    const auto cast_for = [&](int time) {
      for (int second = 0; second < time; ++second) {
        counters.set_rays(counters.rays() + 100);
        job_.hear(first, report);
        leader_.run_for(1s);
      }
    };
    cast_for(100);
    ASSERT_EQ(keeper(pb::TilePlan::FIRST), first);
    if (stop) {
      leader_.run_for(6s);
    } else {
      counters.set_retried_paths(2 * job_.film().paths_left());
      cast_for(1);
    }
    EXPECT_NE(keeper(pb::TilePlan::FIRST), first);
  }
}

TEST_F(StallWatchTest, AWorkerThatWasSlowToLoadGetsWorkOnceItHasLoaded) {
  report_trouble(0, "its scene or shot has not been loaded");
  leader_.run_for(35s);
  EXPECT_TRUE(is_relieved(0));
  report_trouble(0, "");
  leader_.run_for(1s);
  EXPECT_FALSE(is_relieved(0));
  EXPECT_FALSE(job_.stalls().shunned().contains(0));
}

TEST_F(StallWatchTest, AWorkerWhoseTroubleComesBackWithItsWorkIsRelievedForLongerAndLonger) {
  report_trouble(0, "its rays are lost");
  leader_.run_for(35s);
  Duration last{};
  for (int relapse = 0; relapse < 4; ++relapse) {
    ASSERT_TRUE(is_relieved(0));
    report_trouble(0, "");
    Duration relieved{};
    for (; is_relieved(0) && relieved < 1h; relieved += 1s) leader_.run_for(1s);
    EXPECT_GT(relieved, last * 3 / 2);
    last = relieved;
    report_trouble(0, "its rays are lost");
    leader_.run_for(1s);
  }
}

TEST_F(StallWatchTest, WorkersThatHaveTroubleInTurnAreNotAllRelieved) {
  for (const WorkerNumber worker : {0, 1, 2, 0, 1, 2}) {
    report_trouble(worker, "its rays wait for a thread that seems to be stuck");
    leader_.run_for(130s);
    EXPECT_LE(job_.stalls().hindered().size(), 1);
    report_trouble(worker, "");
  }
}

TEST_F(StallWatchTest, ACostlyJobRestsOnlyWhileThereAreOthers) {
  report_costly_rays();
  leader_.run_for(60s);
  EXPECT_TRUE(job_.is_tracing());
  Job& other = leader_.add_job("bob");
  leader_.run_for(1s);
  EXPECT_FALSE(job_.is_tracing());
  EXPECT_TRUE(job_.info(false).stalled());
  EXPECT_THAT(job_.info(false).reason(), HasSubstr("its rays are costly"));
  other.end(pb::JobRecord::CANCELLED, "");
  leader_.run_for(1s);
  EXPECT_TRUE(job_.is_tracing());
}

class StallWatchInAnOutage : public StallWatchTest {
 protected:
  StallWatchInAnOutage() { leader_.context.store.is_failing = true; }

  void lose_rays_for(int seconds, uint64_t finished_a_second) {
    report_.set_trouble("a texture page could not be fetched");
    for (pb::JobCounters& counters = *report_.mutable_counters(); seconds > 0; --seconds) {
      counters.set_cpu_microseconds(counters.cpu_microseconds() + 1);
      counters.set_retried_paths(counters.retried_paths() + 100);
      counters.set_finished_paths(counters.finished_paths() + finished_a_second);
      job_.hear(0, report_);
      leader_.run_for(1s);
    }
  }

  pb::JobReport report_;
};

TEST_F(StallWatchInAnOutage, AJobThatLacksPagesSoonMakesWayUntilTheStoreIsBack) {
  lose_rays_for(10, 0);
  EXPECT_TRUE(job_.is_tracing());
  const Job& sound = leader_.add_job("bob");
  lose_rays_for(2, 0);
  EXPECT_FALSE(job_.is_tracing());
  EXPECT_THAT(job_.info(false).reason(), HasSubstr("the store"));
  EXPECT_TRUE(sound.is_tracing());
  leader_.context.store.is_failing = false;
  leader_.run_for(1s);
  EXPECT_TRUE(job_.is_tracing());
}

TEST_F(StallWatchInAnOutage, AJobTriesAgainWhenAWorkerReturnsAndSoonMakesWayIfThatIsNoHelp) {
  leader_.add_job("bob");
  const pb::Heartbeat heartbeat = leader_.workers.heartbeat(2);
  for (int absence = 0; absence < 3; ++absence) {
    leader_.workers.silence(2);
    lose_rays_for(8, 0);
    leader_.run_for(20s);
    ASSERT_FALSE(job_.is_tracing());
    leader_.workers.heartbeat(2) = heartbeat;
    leader_.run_for(2s);
    ASSERT_TRUE(job_.is_tracing());
  }
}

TEST_F(StallWatchInAnOutage, AJobThatIsLoadingOrFinishesPiecesGoesOn) {
  leader_.add_job("bob");
  report_trouble(0, "it is not loaded");
  leader_.run_for(15s);
  lose_rays_for(15, 1);
  EXPECT_TRUE(job_.is_tracing());
}

TEST_F(StallWatchTest, ACostlyJobGetsLongerAndLongerBesideOthers) {
  report_costly_rays();
  leader_.add_job("bob");
  Duration traced{};
  for (int step = 0; step < 2000 && traced < 100s; ++step) {
    leader_.run_for(1s);
    traced = job_.is_tracing() ? traced + 1s : 0s;
  }
  EXPECT_EQ(traced, 100s);
}

TEST_F(StallWatchTest, AJobThatTakesAllTheTimeAndGetsNowhereMakesWayForOneAheadOfIt) {
  Job& starved = leader_.add_job("bob");
  pb::JobReport report;
  for (uint64_t second = 1; second <= 12; ++second) {
    report.mutable_counters()->set_busy_microseconds(second * 1'000'000);
    report.mutable_counters()->set_cpu_microseconds(second);
    for (const WorkerNumber worker : {0, 1, 2}) job_.hear(worker, report);
    leader_.run_for(1s);
  }
  EXPECT_FALSE(job_.is_tracing());
  EXPECT_TRUE(starved.is_tracing());

  leader_.add_job("cy");
  leader_.run_for(1s);
  EXPECT_FALSE(job_.is_tracing());
  starved.end(pb::JobRecord::CANCELLED, "");
  leader_.run_for(1s);
  EXPECT_TRUE(job_.is_tracing()) << "its rest was for that job alone";
}

TEST_F(StallWatchTest, AJobThatFinishesPiecesIsNotBlamedForOneAheadOfIt) {
  leader_.add_job("bob");
  pb::JobReport report;
  for (uint64_t second = 1; second <= 25; ++second) {
    report.mutable_counters()->set_busy_microseconds(second * 1'000'000);
    report.mutable_counters()->set_cpu_microseconds(second);
    report.mutable_counters()->set_finished_paths(second / 3);
    for (const WorkerNumber worker : {0, 1, 2}) job_.hear(worker, report);
    leader_.run_for(1s);
    ASSERT_TRUE(job_.is_tracing());
  }
}

TEST_F(StallWatchTest, AJobThatIsNotBlamedForStandingStillSaysWhyItDoes) {
  const Job& behind = leader_.add_job("ann");
  leader_.run_for(35s);
  EXPECT_FALSE(behind.info(false).stalled());
  EXPECT_THAT(behind.info(false).reason(), HasSubstr("other jobs"));
}

TEST_F(StallWatchTest, JobsThatGetNowhereKeepNoOtherOut) {
  for (int i = 0; i < 15; ++i) leader_.add_job(fmt::format("artist {}", i));
  leader_.run_for(1s);
  const Job& late = leader_.add_job("bob");
  leader_.run_for(10s);
  ASSERT_FALSE(late.is_tracing());
  leader_.run_for(60s);
  EXPECT_TRUE(late.is_tracing());
}

}  // namespace
}  // namespace ferry::testing
