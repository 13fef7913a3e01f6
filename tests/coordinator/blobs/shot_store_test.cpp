#include <gtest/gtest.h>

#include "support/noise.h"
#include "support/storage_farm.h"

namespace ferry::testing {
namespace {

pb::BlobRef name_of(const Bytes& bytes) { return blob_ref(BlobId::of(bytes), bytes.size()); }

pb::JobRecord job(uint32_t number, const Bytes& shot, const std::vector<Bytes>& images = {}) {
  pb::JobRecord record;
  record.set_format(kRecordFormat);
  record.set_number(number);
  *record.mutable_shot() = name_of(shot);
  for (const Bytes& image : images) *record.add_images() = name_of(image);
  return record;
}

TEST(ShotStore, CountsASharedImageOnceAndTheScenesNotAtAll) {
  StorageFarm farm(2);
  const std::vector<Bytes> images = {noise(5000), noise(300)};
  pb::JobRecord first = job(1, noise(10), images);
  pb::JobRecord second = job(2, noise(20), images);
  first.set_scene_images(1);
  second.set_scene_images(1);
  EXPECT_EQ(farm.shots.bytes_wanted_by(first), 310);
  farm.shots.add(first);
  EXPECT_EQ(farm.shots.bytes_wanted_by(second), 20);
  farm.shots.add(second);
  EXPECT_EQ(farm.shots.bytes(), 330);
  EXPECT_EQ(farm.shots.bytes_charged_to(first.number()), 10);
  EXPECT_EQ(farm.shots.bytes_charged_to(second.number()), 320);
  farm.shots.remove(second);
  EXPECT_EQ(farm.shots.bytes_charged_to(first.number()), 310);
  farm.shots.remove(first);
  EXPECT_EQ(farm.shots.bytes(), 0);
}

TEST(ShotStore, AShotReturnsToTwoCopiesFromOneAndFromMany) {
  StorageFarm farm(6);
  const Bytes shot = noise(100);
  const BlobId id = BlobId::of(shot);
  const BlobHold hold = farm.context.holds.hold({id});
  farm.shots.add(job(1, shot));
  for (const WorkerNumber worker : {0, 1}) farm[worker].blobs.put(shot);
  farm.run_for(1s);
  farm.kill(0);
  EXPECT_TRUE(farm.run_until([&] { return farm.count_copies(id) == 2; }));

  for (WorkerNumber worker = 1; worker < 6; ++worker) farm[worker].blobs.put(shot);
  EXPECT_TRUE(farm.run_until([&] { return farm.count_copies(id) == 2; }));
  EXPECT_FALSE(farm.run_until([&] { return farm.count_copies(id) != 2; }));
}

TEST(ShotStore, TheLargestShotComesBackFromEtcdUnderAnotherLeader) {
  StorageFarm farm(3);
  const Bytes shot = noise(kMaxSubmittedShotBytes);
  const BlobId id = BlobId::of(shot);
  const BlobHold hold = farm.context.holds.hold({id});
  farm.shots.record(id, RecordedShots::pack(shot), [](uint32_t) { return true; });
  bool is_written = false;
  farm.context.election.confirm([&] { is_written = true; });
  ASSERT_TRUE(farm.run_until([&] { return is_written; }));

  Election::Entries entries;
  for (const auto& [key, value] : farm.world.etcd.entries()) {
    if (key.starts_with("/ferry/data/")) entries[key.substr(strlen("/ferry/data/"))] = value;
  }
  ShotStore next(farm.context, farm.membership, farm.directory, entries);
  next.add(job(1, shot));
  EXPECT_TRUE(farm.run_until([&] {
    next.review(farm.copier, [](uint32_t) { return true; });
    return farm.count_copies(id) == 2;
  }));
  next.remove(job(1, shot));
  farm.run_for(5s);
  EXPECT_EQ(farm.context.election.record_bytes() / kKilobyte, 0);
}

TEST(ShotStore, AFullEtcdRefusesOnlyLargeShotsAndOnlyForThoseOfUnfinishedJobs) {
  StorageFarm farm(2);
  const auto submit = [&](uint32_t number, uint64_t packed_bytes) {
    const Bytes shot = noise(number);
    farm.shots.record(BlobId::of(shot), std::make_shared<Bytes>(packed_bytes),
                      [&](uint32_t other) { return farm.unfinished_jobs.contains(other); });
    farm.shots.add(job(number, shot));
    farm.unfinished_jobs.insert(number);
    return BlobId::of(shot);
  };
  const BlobId small = submit(1, kKilobyte);
  const BlobId large = submit(2, ShotStore::kRoomInEtcd - kKilobyte);
  EXPECT_THROW(submit(3, kMegabyte), NoRoom);
  EXPECT_TRUE(farm.shots.is_recorded(submit(4, 50 * kKilobyte)));
  EXPECT_TRUE(farm.shots.is_recorded(large));

  farm.unfinished_jobs.clear();
  EXPECT_TRUE(farm.shots.is_recorded(submit(3, kMegabyte)));
  EXPECT_FALSE(farm.shots.is_recorded(large));
  EXPECT_TRUE(farm.shots.is_recorded(small));
}

TEST(ShotStore, AJobThatBringsBackTwoLostImagesIsNeverToldOfALoss) {
  StorageFarm farm(2);
  const Bytes shot = noise(10);
  const std::vector<Bytes> images = {noise(20), noise(30)};
  const pb::JobRecord old = job(1, shot, images);
  const BlobHold hold = farm.context.holds.hold(job_blobs(old));
  farm.shots.add(old);
  ASSERT_TRUE(farm.run_until([&] { return farm.shots.loss_of(old).is_final; }));

  for (const Bytes& blob : {shot, images[0], images[1]}) farm[0].blobs.put(blob);
  const pb::JobRecord again = job(2, shot, images);
  farm.shots.add(again);
  ASSERT_TRUE(farm.run_until([&] { return !farm.directory.holders(BlobId::of(shot)).empty(); }));
  EXPECT_EQ(farm.shots.loss_of(again).why, "");
}

TEST(ShotStore, OnlyASmallBlobIsRepairedInTheRoomOfAcceptedJobs) {
  StorageFarm farm(3);
  const Bytes shot = noise(100);
  const Bytes sky = noise(kMegabyte);
  const BlobHold hold = farm.context.holds.hold({BlobId::of(shot), BlobId::of(sky)});
  for (const WorkerNumber worker : farm.membership.up())
    farm.context.disks[worker].set_aside = 1024 * kGigabyte;
  farm.shots.add(job(1, shot, {sky}));
  for (const Bytes& blob : {shot, sky}) farm[0].blobs.put(blob);
  const auto is_repaired = [&](const Bytes& blob) {
    return farm.run_until([&] { return farm.count_copies(BlobId::of(blob)) == 2; });
  };
  EXPECT_TRUE(is_repaired(shot));
  EXPECT_FALSE(is_repaired(sky));
  for (const WorkerNumber worker : farm.membership.up()) farm.context.disks[worker].set_aside = 0;
  EXPECT_TRUE(is_repaired(sky));
}

TEST(ShotStore, RepairsThatAreUnderWayCountAsUsedRoom) {
  StorageFarm farm(2);
  const Bytes shot = noise(100);
  const std::vector<Bytes> skies = {noise(kMegabyte), noise(kMegabyte + 1), noise(kMegabyte + 2)};
  const BlobHold hold = farm.context.holds.hold(
      {BlobId::of(shot), BlobId::of(skies[0]), BlobId::of(skies[1]), BlobId::of(skies[2])});
  for (const Bytes& sky : skies) farm[0].blobs.put(sky);
  const auto copies = [&] {
    size_t count = 0;
    for (const Bytes& sky : skies) count += farm.count_copies(BlobId::of(sky));
    return count;
  };
  farm.run_for(3s);
  farm.context.disks[1].set_aside =
      farm.context.disks[1].free - kDiskReserveOfJobs - 3 * kMegabyte / 2;
  farm.shots.add(job(1, shot, skies));
  ASSERT_TRUE(farm.run_until([&] { return copies() > skies.size(); }));
  farm.run_for(500ms);
  EXPECT_EQ(copies(), skies.size() + 1);
}

TEST(ShotStore, TheImageOfAnUnfinishedJobIsRepairedEvenInTheRoomOfAcceptedJobs) {
  StorageFarm farm(3);
  const Bytes shot = noise(100);
  const Bytes sky = noise(kMegabyte);
  const BlobHold hold = farm.context.holds.hold({BlobId::of(shot), BlobId::of(sky)});
  for (const WorkerNumber worker : farm.membership.up())
    farm.context.disks[worker].set_aside = 1024 * kGigabyte;
  for (const uint32_t number : {1, 2, 3}) farm.shots.add(job(number, shot, {sky}));
  farm.unfinished_jobs = {2};
  for (const Bytes& blob : {shot, sky}) farm[0].blobs.put(blob);
  EXPECT_TRUE(farm.run_until([&] { return farm.count_copies(BlobId::of(sky)) == 2; }));
}

TEST(ShotStore, TheImageOfAnUnfinishedJobGoesToTheOnlyDiskThatCanTakeIt) {
  for (const WorkerNumber fuller : {1, 2}) {
    StorageFarm farm(3);
    const Bytes shot = noise(100);
    const Bytes sky = noise(4 * kMegabyte);
    const BlobHold hold = farm.context.holds.hold({BlobId::of(shot), BlobId::of(sky)});
    for (const WorkerNumber worker : {1, 2})
      farm[worker].disk.simulated().set_capacity((worker == fuller ? 10 : 15) * kMegabyte);
    farm.run_for(3s);
    farm.shots.add(job(1, shot, {sky}));
    farm.unfinished_jobs = {1};
    for (const Bytes& blob : {shot, sky}) farm[0].blobs.put(blob);
    EXPECT_TRUE(farm.run_until([&] { return farm.count_copies(BlobId::of(sky)) == 2; }));
  }
}

}  // namespace
}  // namespace ferry::testing
