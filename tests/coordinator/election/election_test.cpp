#include <gtest/gtest.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

class ElectionTest : public ::testing::Test, public World {
 protected:
  ElectionTest() {
    run_for(1s);
    standby.emplace(*this, "standby");
    run_for(1s);
  }

  std::string stored(const std::string& key) const {
    const auto found = etcd.entries().find("/ferry/data/" + key);
    return found == etcd.entries().end() ? "" : found->second;
  }

  void call_on_standby(int workers, Duration duration) {
    for (; duration > Duration{}; duration -= 400ms) {
      for (int i = 0; i < workers; ++i) standby->election.hear_orphan(std::to_string(i), 1h);
      run_for(400ms);
    }
  }

  Candidate leader{*this, "leader"};
  std::optional<Candidate> standby;
};

TEST_F(ElectionTest, ALiveLeaderKeepsItsTerm) {
  run_for(60s);
  EXPECT_EQ(leader.election.term(), 1);
  EXPECT_FALSE(standby->leads());
  EXPECT_EQ(standby->election.leader_url(), "http://leader");
}

TEST_F(ElectionTest, ALeaderThatIsOnlyBusyKeepsItsTerm) {
  for (int stall = 0; stall < 5; ++stall) {
    leader.process.pause();
    run_for(4s);
    leader.process.resume();
    run_for(200ms);
  }
  EXPECT_EQ(leader.election.term(), 1);
  EXPECT_FALSE(standby->leads());
}

TEST_F(ElectionTest, ALeaderWhoseMachineLosesPowerIsReplacedWithinTwoSeconds) {
  leader.process.pause();
  network.powered_off.insert("leader");
  run_for(2s);
  EXPECT_TRUE(standby->leads());
}

TEST_F(ElectionTest, AStandbyProbesASilentLeaderOnTheTickThatIsDue) {
  run_for(50ms);  // Halfway between two ticks.
  leader.election.write({{"key", "last"}}, [] {});
  ASSERT_TRUE(timeline.run_until([&] { return stored("key") == "last"; }, 1s, 1ms));
  leader.process.pause();
  network.powered_off.insert("leader");
  // It sees the write within a tick of 100 ms, and then needs a few trips to etcd.
  run_for(100ms + kProbeAfter + Transport::kProbeTime + 20ms);
  EXPECT_TRUE(standby->leads());
}

TEST_F(ElectionTest, AStandbyThatCannotReachAWorkingLeaderLeavesItAlone) {
  cut("standby", "leader");
  run_for(20s);
  EXPECT_EQ(leader.election.term(), 1);
}

TEST_F(ElectionTest, ALeaderThatWakesDeposedCanNeitherWriteNorConfirm) {
  leader.election.write({{"key", "first"}}, [] {});
  run_for(100ms);
  leader.process.pause();
  run_for(5s);
  ASSERT_TRUE(standby->leads());
  EXPECT_EQ(standby->entries.at("key"), "first");

  ASSERT_TRUE(leader.leads());
  leader.election.write({{"key", "stale"}}, [] { ADD_FAILURE(); });
  leader.election.confirm([] { ADD_FAILURE(); });
  leader.process.resume();
  run_for(1s);
  EXPECT_FALSE(leader.leads());
  EXPECT_EQ(stored("key"), "first");
}

TEST_F(ElectionTest, ALeaderWritesNothingOnAnEtcdThatHasGoneBackInTime) {
  const simulator::MetadataCluster backup = etcd;
  leader.election.write({{"first", "forgotten"}}, [] {});
  run_for(100ms);
  etcd = backup;
  leader.election.write({{"second", "on top"}}, [] { ADD_FAILURE(); });
  run_for(1s);
  EXPECT_EQ(stored("second"), "");
}

// A transaction in doubt may land many seconds after it was repeated.
TEST_F(ElectionTest, ADelayedWriteNeverUndoesALaterOne) {
  standby.reset();
  etcd.doubt = 0.3f;
  int landed = 0;
  int highest = 0;
  for (int value = 1; value < 2000; ++value) {
    if (leader.leads())
      leader.election.write({{"key", std::to_string(value)}}, [&, value] { landed = value; });
    run_for(100ms);
    const int now = std::atoi(stored("key").c_str());
    ASSERT_GE(now, max(landed, highest));
    highest = now;
  }
  EXPECT_GT(landed, 1000);
}

TEST_F(ElectionTest, ManyWritesAreSplitToFitEtcd) {
  int landed = 0;
  for (int i = 0; i < 500; ++i) {
    const std::string value(i < 20 ? 300 * kKilobyte : 1, 'x');
    leader.election.write({{std::to_string(i), value}}, [&, i] { EXPECT_EQ(landed++, i); });
  }
  run_for(1s);
  EXPECT_EQ(landed, 500);
}

TEST_F(ElectionTest, ALeaderCutOffFromEtcdResigns) {
  cut("leader", simulator::MetadataCluster::kAddress);
  run_for(15s);
  EXPECT_FALSE(leader.leads());
  EXPECT_TRUE(standby->leads());
}

TEST_F(ElectionTest, ALeaderThatEtcdLeavesWaitingSendsClientsAwayAndThenGoesOn) {
  cut("leader", simulator::MetadataCluster::kAddress);
  cut("standby", simulator::MetadataCluster::kAddress);
  run_for(7s);
  EXPECT_TRUE(leader.election.is_in_doubt());
  network.cuts.clear();
  run_for(10s);
  EXPECT_EQ(leader.election.term(), 1);
  EXPECT_FALSE(leader.election.is_in_doubt());
}

TEST_F(ElectionTest, ALeaderKeepsItsTermWhileEtcdTakesManySeconds) {
  for (etcd.latency = 500ms; etcd.latency <= 4s; etcd.latency *= 2) run_for(5min);
  EXPECT_EQ(leader.election.term(), 1);
}

TEST_F(ElectionTest, AClaimWhoseAnswerIsLostWastesNoTerm) {
  standby.reset();
  for (uint64_t term = 2; term < 40; ++term) {
    leader.election.resign();
    run_for(4500ms);  // Just short of its next claim.
    etcd.doubt = 0.3f;
    run_for(1s);
    etcd.doubt = 0;
    run_for(15s);
    ASSERT_EQ(leader.election.term(), term);
  }
}

TEST_F(ElectionTest, ANewLeaderIsLeftAloneWhileItLoadsManyRecords) {
  Election::Entries records;
  for (int i = 0; i < 4000; ++i) {
    const std::string value(i % 20 == 0 ? 400 * kKilobyte : 1, static_cast<char>(i));
    leader.election.write({{std::to_string(i), records[std::to_string(i)] = value}}, [] {});
  }
  run_for(1min);
  etcd.latency = 300ms;
  leader.process.pause();
  while (!standby->leads()) run_for(10ms);
  EXPECT_TRUE(standby->entries == records);

  standby->process.pause();  // As parsing them would.
  leader.process.resume();
  for (int i = 0; i < 20; ++i) {
    leader.election.hear_orphan("worker", 1h);
    run_for(400ms);
  }
  standby->process.resume();
  run_for(10s);
  EXPECT_EQ(standby->election.term(), 2);
}

TEST_F(ElectionTest, AnyTenThousandTransactionsFitAMembersMemory) {
  const auto transactions = [this] {
    return std::stoull(etcd.entries().at("/ferry/leader").substr(17), nullptr, 16);
  };
  uint64_t bytes = 0;
  while (transactions() < 10'000) {
    bool has_landed = false;
    leader.election.write({{"key", std::string(kMegabyte / 2, 'x')}}, [&] { has_landed = true; });
    while (!has_landed) timeline.step();
    ASSERT_LT(bytes += kMegabyte / 2, 256 * kMegabyte);
  }
}

TEST_F(ElectionTest, WritesAtLeisureAllLandAndHoldUpNoOther) {
  etcd.latency = 200ms;
  int landed = 0;
  for (int i = 0; i < 200; ++i) {
    leader.election.write_at_leisure([&] {
      leader.election.write({{"key", std::string(200 * kKilobyte, 'x')}}, [&] { ++landed; });
    });
  }
  while (landed < 200) {
    bool is_confirmed = false;
    leader.election.confirm([&] { is_confirmed = true; });
    run_for(2s);
    ASSERT_TRUE(is_confirmed);
  }
}

TEST_F(ElectionTest, AStandbyTakesOverIfManyWorkersCannotReachTheLeader) {
  leader.election.set_workers(8);
  call_on_standby(4, 20s);
  EXPECT_FALSE(standby->leads());
  run_for(3s);
  call_on_standby(8, 3s);
  EXPECT_FALSE(standby->leads());
  call_on_standby(5, 6s);
  EXPECT_TRUE(standby->leads());
  EXPECT_FALSE(leader.leads());
}

}  // namespace
}  // namespace ferry::testing
