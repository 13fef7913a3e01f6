#include "coordinator/common/job_numbers.h"

#include <gtest/gtest.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

class JobNumbersTest : public ::testing::Test {
 protected:
  // The numbers that one leader gives out.
  std::set<uint32_t> term(Election::Entries& etcd, int jobs) {
    JobNumbers numbers(leader_.process, etcd);
    std::set<uint32_t> given;
    for (int job = 0; job < jobs; ++job) {
      Election::Writes writes;
      given.insert(numbers.take(writes));
      for (const auto& [key, value] : writes) etcd[key] = *value;
    }
    return given;
  }

  World world_;
  Candidate leader_{world_, "leader"};
};

// So many draws would repeat a run about five times, if those that are recorded were not left out.
TEST_F(JobNumbersTest, AFarmNeverGivesANumberTwice) {
  Election::Entries etcd;
  std::set<uint32_t> all = term(etcd, 2500);
  for (int terms = 0; terms < 3000; ++terms) all.merge(term(etcd, 1));
  EXPECT_EQ(all.size(), 5500);
  EXPECT_EQ(std::to_string(*all.begin()).size(), 9);
  EXPECT_EQ(std::to_string(*all.rbegin()).size(), 9);
}

// The clock stands still throughout.
TEST_F(JobNumbersTest, OneBackupRestoredManyTimesAndANewFarmAllGiveOthers) {
  Election::Entries backup;
  std::set<uint32_t> all = term(backup, 10);
  for (int restores = 0; restores < 10; ++restores) {
    Election::Entries restored = backup;
    Election::Entries founded;
    all.merge(term(restored, 1500));
    all.merge(term(founded, 1500));
  }
  EXPECT_EQ(all.size(), 30'010);
}

// Two worlds with one seed stand for a process and its snapshot.
TEST(JobNumbers, ALeaderThatComesBackFromASnapshotGivesOthers) {
  std::set<uint32_t> before;
  std::set<uint32_t> after;
  for (const Duration time_away : {0min, 5min, 60min}) {
    World world;
    Candidate leader(world, "leader");
    JobNumbers numbers(leader.process);
    Election::Writes writes;
    before.insert(numbers.take(writes));
    world.hardware.wall_clock_error = time_away;
    for (int job = 0; job < 1500; ++job) after.insert(numbers.take(writes));
  }
  EXPECT_EQ(before.size(), 1);
  EXPECT_EQ(after.size(), 4500);
}

TEST_F(JobNumbersTest, ALaterLeaderKnowsWhichWereGivenAndSoWhichHaveExpired) {
  pb::FarmRecord farm;
  farm.set_next_job(4);
  Election::Entries etcd = {{FarmState::kKey, farm.SerializeAsString()}};
  const uint32_t last = *term(etcd, 5).rbegin();
  farm.set_next_job(9);
  etcd[FarmState::kKey] = farm.SerializeAsString();
  const JobNumbers numbers(leader_.process, etcd);
  for (const uint32_t number : {1U, 3U, last - 4, last}) EXPECT_TRUE(numbers.was_given(number));
  for (const uint32_t number : {0U, 4U, last - 5, last + 1})
    EXPECT_FALSE(numbers.was_given(number)) << number;
}

}  // namespace
}  // namespace ferry::testing
