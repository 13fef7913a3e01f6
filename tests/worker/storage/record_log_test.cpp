#include "worker/storage/record_log.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"
#include "simulator/disk.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class RecordLogTest : public ::testing::Test {
 protected:
  // Returns the error.
  std::string keep(RecordLog& log, uint64_t serial, uint64_t farm = 1) {
    pb::RecordCopies copies;
    copies.set_farm(farm);
    copies.add_copies()->set_serial(serial);
    std::string error = "no answer";
    log.keep(copies, [&](const pb::Response& response) { error = response.error(); });
    world.run_for(100ms);
    return error;
  }

  std::vector<uint64_t> serials_after_a_restart() {
    const RecordLog log(process, disk);
    std::vector<uint64_t> serials;
    uint64_t from = 0;
    do {
      log.read(from, [&](const pb::Response& response) {
        for (const pb::RecordCopy& copy : response.copies().copies())
          serials.push_back(copy.serial());
        from = response.copies().next();
      });
      world.run_for(5s);
    } while (from != 0);
    return serials;
  }

  World world;
  simulator::Ledger ledger{world.timeline};
  simulator::SimulatedDisk disk{world.timeline, ledger, 0};
  simulator::Process process{world.timeline, world.hardware, 0, [](const std::string&) {}};
};

TEST_F(RecordLogTest, WhatItAcknowledgesOutlastsAPowerLossAndIsReadInPages) {
  RecordLog log(process, disk);
  for (uint64_t serial = 600; serial > 0; --serial) ASSERT_EQ(keep(log, serial), "");
  disk.lose_power();
  EXPECT_EQ(serials_after_a_restart().size(), 600);
  pb::Heartbeat heartbeat;
  RecordLog(process, disk).describe(heartbeat);
  EXPECT_EQ(heartbeat.newest_serial(), 600);
}

TEST_F(RecordLogTest, DropsItsOldestCopies) {
  RecordLog log(process, disk, 8 * kKilobyte);
  for (const uint64_t serial : {1, 2, 3, 4}) keep(log, serial);
  EXPECT_THAT(serials_after_a_restart(), ElementsAre(3, 4));
}

TEST_F(RecordLogTest, LeavesMostOfTheRoomThatASmallDiskHas) {
  disk.set_capacity(32 * kMegabyte);
  RecordLog log(process, disk);
  pb::RecordCopies copies;
  copies.add_copies()->mutable_value()->resize(500 * kKilobyte);
  for (int change = 0; change < 50; ++change) {
    log.keep(copies, [](const pb::Response& response) { EXPECT_EQ(response.error(), ""); });
    world.run_for(1s);
  }
  EXPECT_GT(disk.used_bytes(), kMegabyte);
  EXPECT_LE(disk.used_bytes(), 2 * kMegabyte);
}

TEST_F(RecordLogTest, GivesNothingThatIsDamagedOrOfAnEarlierFarm) {
  RecordLog log(process, disk);
  keep(log, 9);
  keep(log, 5, 2);
  EXPECT_THAT(serials_after_a_restart(), ElementsAre(5));
  disk.corrupt(1);
  EXPECT_THAT(serials_after_a_restart(), IsEmpty());
}

TEST_F(RecordLogTest, SaysWhenItsDiskRefuses) {
  RecordLog log(process, disk);
  disk.set_full(true);
  EXPECT_NE(keep(log, 1), "");
  disk.set_full(false);
  EXPECT_EQ(keep(log, 2), "");
}

}  // namespace
}  // namespace ferry::testing
