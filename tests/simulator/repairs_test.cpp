#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

// The four workers have the tiles of several finished images.
class OldImages : public CalmFarm {
 protected:
  OldImages() {
    for (int image = 0; image < 6; ++image) EXPECT_TRUE(finishes(order(), 25s));
    run_for(10s);
  }

  static uint64_t tile_bytes(const Machine& machine) {
    uint64_t bytes = 0;
    for (const Disk::Entry& file : machine.disk.list("tiles")) bytes += file.bytes;
    return bytes;
  }
  uint64_t tile_bytes_from(size_t first) {
    uint64_t bytes = 0;
    for (size_t index = first; index < 4; ++index) bytes += tile_bytes(worker(index));
    return bytes;
  }
  // The names of the blobs on each disk.
  std::vector<std::set<std::string>> blobs() {
    std::vector<std::set<std::string>> all;
    for (const Machine* machine : farm_.remaining(Machine::Role::kWorker)) {
      std::set<std::string>& names = all.emplace_back();
      for (const Disk::Entry& file : machine->disk.list("blobs")) names.insert(file.name);
    }
    return all;
  }
};

TEST_F(OldImages, AreRepairedOnlyAsFarAsTheDisksKeepTheRoomOfJobs) {
  const uint64_t all = tile_bytes_from(0);
  const uint64_t before = tile_bytes_from(1);
  const uint64_t room = tile_bytes(worker(0)) / 8;
  for (size_t index = 1; index < 4; ++index)
    worker(index).disk.set_capacity(worker(index).disk.used_bytes() + kDiskReserveOfJobs + room);
  run_for(5s);
  farm_.crash(worker(0), Farm::Crash::kKill);
  run_for(3min);
  EXPECT_GT(tile_bytes_from(1), before);
  EXPECT_LE(tile_bytes_from(1), before + 3 * room);

  for (size_t index = 1; index < 4; ++index) worker(index).disk.set_capacity(kGigabyte);
  run_for(90s);
  EXPECT_GT(tile_bytes_from(1), all * 19 / 20);
}

TEST_F(OldImages, LoseTheirThirdCopiesOnceTheWorkerIsBack) {
  const uint64_t before = tile_bytes_from(0);
  farm_.crash(worker(0), Farm::Crash::kKill);
  run_for(30s);
  farm_.start(worker(0));
  run_for(2min);
  const uint64_t after = tile_bytes_from(0);
  EXPECT_GT(after, before * 19 / 20);
  EXPECT_LT(after, before * 11 / 10);
}

// Nobody pushes or submits again, and no lost tile is asked for, so only repairs can save them.
TEST_F(OldImages, OutlastTheReplacementOfEveryWorkerAFewSecondsApart) {
  const uint64_t before = tile_bytes_from(0);
  for (int replaced = 0; replaced < 8; ++replaced) {
    farm_.lose(worker(0));
    farm_.start(farm_.add(Machine::Role::kWorker));
    run_for(5s);
    EXPECT_GT(tile_bytes_from(0), before * 19 / 20) << replaced;
    for (const Order& order : orders_) {
      for (const BlobId& id : order.blobs()) ASSERT_TRUE(farm_.is_safe(Ledger::blob(id)));
    }
  }
}

TEST_F(OldImages, AreNotCopiedForARestartNorAreTheirScenesRegions) {
  const auto others = [&] { return tile_bytes_from(1); };
  const uint64_t before = others();
  const auto blobs_before = blobs();
  farm_.crash(worker(0), Farm::Crash::kKill);
  run_for(500ms);
  farm_.start(worker(0));
  EXPECT_FALSE(run_until([&] { return others() != before; }, 15s));
  for (size_t index = 0; index < 4; ++index) {
    for (const auto& region : orders_[0].scene.index->regions())
      EXPECT_EQ(blobs()[index].count(region.blob.hex()),
                blobs_before[index].count(region.blob.hex()));
  }
}

// Some of these fall just before one of the leader's reviews.
TEST_F(OldImages, HaveNoRegionCopiedForARestartAtAnyMoment) {
  const auto before = blobs();
  for (int trial = 0; trial < 16; ++trial) {
    farm_.crash(worker(trial % 4), Farm::Crash::kKill);
    run_for(400ms + trial * 7ms);
    farm_.start(worker(trial % 4));
    run_for(5s);
    const auto after = blobs();
    for (size_t index = 0; index < 4; ++index) {
      for (const auto& region : orders_[0].scene.index->regions())
        ASSERT_EQ(after[index].count(region.blob.hex()), before[index].count(region.blob.hex()))
            << trial;
    }
    run_for(15s);
  }
}

TEST_F(OldImages, AWorkerThatIsBackAfterTheRepairHasItsRegionsAgainAndNobodyKeepsAThirdCopy) {
  const auto count = [&] {
    size_t copies = 0;
    for (const auto& names : blobs()) copies += names.size();
    return copies;
  };
  const size_t before = count();
  const std::set<std::string> own = blobs()[0];
  farm_.crash(worker(0), Farm::Crash::kKill);
  run_for(5s);
  EXPECT_GT(count(), before);
  farm_.start(worker(0));
  run_for(2min);
  EXPECT_EQ(count(), before);
  for (const auto& region : orders_[0].scene.index->regions())
    EXPECT_EQ(blobs()[0].count(region.blob.hex()), own.count(region.blob.hex()));
}

}  // namespace
}  // namespace ferry::simulator
