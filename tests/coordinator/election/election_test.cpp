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
