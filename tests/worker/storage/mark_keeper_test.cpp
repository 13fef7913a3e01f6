#include "worker/storage/mark_keeper.h"

#include <gtest/gtest.h>

#include "coordinator/candidate.h"
#include "simulator/disk.h"

namespace ferry::testing {
namespace {

TEST(MarkKeeper, TheLastMarkOutlastsAPowerLossAndADamagedOneIsNone) {
  World world;
  simulator::Ledger ledger(world.timeline);
  simulator::SimulatedDisk disk(world.timeline, ledger, 0);
  simulator::Process process(world.timeline, world.hardware, 0, [](const std::string&) {});
  MarkKeeper keeper(process, disk);
  pb::LibraryMark mark;
  mark.set_next_job(7);
  mark.set_serial(9);
  for (const uint64_t version : {1, 2, 3}) {
    mark.set_scenes_version(version);
    keeper.keep(mark);
  }
  world.run_for(1s);
  disk.lose_power();
  EXPECT_EQ(MarkKeeper(process, disk).mark().SerializeAsString(), mark.SerializeAsString());

  const Bytes sound = *disk.files().at("library/mark").content;
  for (size_t place = 0; place < sound.size(); ++place) {
    Bytes damaged = sound;
    damaged[place] ^= 1;
    disk.write_at("library/mark", 0, damaged);
    const pb::LibraryMark found = MarkKeeper(process, disk).mark();
    EXPECT_EQ(found.scenes_version(), 0);
    EXPECT_EQ(found.next_job(), 0);
    EXPECT_EQ(found.serial(), 0);
  }
}

}  // namespace
}  // namespace ferry::testing
