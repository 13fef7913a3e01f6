#include "coordinator/board/retention.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr WorkerNumber kWorkers = 8;

// Eight workers, each with a disk of its own that has 1 GB free: room for 2 GB of images.
class RetentionTest : public ::testing::Test {
 protected:
  RetentionTest() {
    for (WorkerNumber worker = 0; worker < kWorkers; ++worker)
      workers_.heartbeat(worker).set_volume(worker);
    workers_.run_for(1s);
  }

  pb::JobRecord record_of(uint64_t bytes) {
    pb::SubmitRequest request;
    request.set_artist(std::to_string(jobs_.size()));
    request.set_shot(shot_to_json({.width = kTileSide, .height = kTileSide, .samples = 1}));
    pb::JobRecord record = new_job_record(request, scene_.record());
    record.set_number(static_cast<uint32_t>(jobs_.size() + 1));
    record.set_film_bytes(bytes);
    return record;
  }

  Job& add(const pb::JobRecord& record) {
    shots_.add(record);
    return jobs_
        .try_emplace(record.number(), context_, membership_, directory_, scene_, record,
                     pb::CountsRecord())
        .first->second;
  }

  // An image that is past its time, with its tile on this worker and the next.
  void add_old_image(uint64_t bytes, WorkerNumber keeper = 0) {
    pb::JobRecord record = record_of(bytes);
    record.set_ending(pb::JobRecord::DONE);
    record.set_ending_order(record.number());
    record.set_started_at(1);
    record.set_least_samples(1);
    context_.farm.raise_kept_long_enough(record.number());
    pb::JobReport report;
    report.add_tiles(0);
    report.add_samples(1);
    Job& job = add(record);
    job.hear(keeper, report);
    job.hear(keeper + 1, report);
  }

  void keep_only(WorkerNumber count, Duration time) {
    for (WorkerNumber worker = count; worker < kWorkers; ++worker) workers_.silence(worker, {});
    workers_.run_for(time);
  }

  std::vector<uint32_t> review() {
    for (auto& entry : jobs_) entry.second.image().audit();
    return retention_.review();
  }

  TestMembership workers_{{"a", "b", "c", "d", "e", "f", "g", "h"}};
  LeaderContext& context_ = workers_.context();
  const Membership& membership_ = workers_.get();
  BlobDirectory directory_{context_, membership_};
  SceneLibrary library_{context_, membership_, directory_, LeaderParts::entries()};
  const HeldScene& scene_ = library_.scenes().at(LeaderParts::scene_id());
  ShotStore shots_{context_, membership_, directory_};
  std::map<uint32_t, Job> jobs_;
  Retention retention_{context_, membership_, jobs_, shots_};
};

TEST_F(RetentionTest, TheOldestImagesGoOnceTheFarmIsHalfFull) {
  for (int image = 0; image < 3; ++image) add_old_image(600 * kMegabyte);
  EXPECT_THAT(review(), IsEmpty());
  add_old_image(600 * kMegabyte);
  EXPECT_THAT(review(), ElementsAre(1));
}

TEST_F(RetentionTest, ADrainWaitsForACancelledJobsLostTileUntilThatJobHasHadItsTime) {
  pb::JobRecord record = record_of(kMegabyte);
  record.set_ending(pb::JobRecord::CANCELLED);
  record.set_ending_order(1);
  record.set_started_at(1);
  record.set_least_samples(1);
  Job& job = add(record);
  job.open();
  for (WorkerNumber worker = 0; worker < kWorkers; ++worker)
    workers_.get()[worker].unreported_below = 0;
  workers_.get().set_draining(0, true);
  workers_.run_for(1s);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_EQ(job.image().count_relying_on(0), 0);

  workers_.heartbeat(0).set_has_unreadable_tiles(true);
  workers_.run_for(1s);
  EXPECT_EQ(job.image().count_relying_on(0), 1);
  job.close();
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_EQ(job.image().count_relying_on(0), 1);
  workers_.run_for(5min);
  EXPECT_THAT(review(), ElementsAre(1));
  workers_.get().set_draining(0, false);
  EXPECT_THAT(review(), IsEmpty());
}

// As when one of them is taken back from the workers after etcd has gone back in time.
TEST_F(RetentionTest, AnImageHasItsTimeThoughACancelledJobHasItsPlaceInTheOrderOfEndings) {
  for (const auto ending : {pb::JobRecord::CANCELLED, pb::JobRecord::DONE}) {
    pb::JobRecord record = record_of(kMegabyte);
    record.set_ending(ending);
    record.set_ending_order(1);
    add(record);
  }
  workers_.run_for(6min);
  review();
  EXPECT_EQ(retention_.kept_for(jobs_.at(1)), Duration{});
  EXPECT_GT(retention_.kept_for(jobs_.at(2)), 50min);
  workers_.run_for(1h);
  review();
  EXPECT_EQ(context_.farm.kept_long_enough(), 1);
}

TEST_F(RetentionTest, NoFrameIsTakenWhoseTilesAreTooManyForTheWorkersMemory) {
  for (WorkerNumber worker = 0; worker < kWorkers; ++worker) {
    workers_.heartbeat(worker).mutable_worker()->set_memory(MemoryBudget::kLeastCap);
    workers_.restart(worker);
  }
  const auto most = static_cast<uint32_t>(membership_[0].budget().kept_tiles * kWorkers / 2);
  pb::JobRecord record = record_of(kMegabyte);
  record.set_tiles(most + 1);
  EXPECT_THROW(retention_.check_room_for(record, {}), BadInput);
  record.set_tiles(most);
  EXPECT_NO_THROW(retention_.check_room_for(record, {}));
  keep_only(2, 1h);
  EXPECT_THROW(retention_.check_room_for(record, {}), NoRoom) << "until the others are back";
}

TEST_F(RetentionTest, AQueueThatFitsTheLeadersMemoryCostsNoOldImage) {
  for (WorkerNumber worker = 0; worker < kWorkers; ++worker) {
    workers_.heartbeat(worker).mutable_worker()->set_memory(16 * kGigabyte);
    workers_.restart(worker);
  }
  workers_.run_for(1s);
  add_old_image(kMegabyte);
  for (int frame = 0; frame < 200; ++frame) {
    pb::SubmitRequest request;
    request.set_shot(shot_to_json({.width = 3840, .height = 2160}));
    pb::JobRecord record = new_job_record(request, scene_.record());
    record.set_number(static_cast<uint32_t>(jobs_.size() + 1));
    record.set_film_bytes(1);
    add(record);
  }
  context_.memory.scenes = 400 * kMegabyte;
  EXPECT_THAT(retention_.review(), IsEmpty());
  context_.memory.scenes = 600 * kMegabyte;
  EXPECT_THAT(retention_.review(), ElementsAre(1));
}

TEST_F(RetentionTest, WorkersThatAreDownDoNotMakeTheFarmFull) {
  for (int image = 0; image < 3; ++image) add_old_image(600 * kMegabyte);
  for (const Duration time : {Duration(5s), Duration(1h)}) {
    keep_only(2, time);
    EXPECT_THAT(review(), IsEmpty());
  }
}

TEST_F(RetentionTest, AJobWaitsForTheRoomOfWorkersThatMayBeBootingAndThenOldImagesMakeWay) {
  add_old_image(400 * kMegabyte, 4);
  for (int image = 0; image < 3; ++image) add_old_image(400 * kMegabyte);
  const pb::JobRecord job = record_of(600 * kMegabyte);
  keep_only(2, 1min);
  EXPECT_THROW(retention_.check_room_for(job, {}), NoRoom);
  EXPECT_THAT(review(), IsEmpty());
  keep_only(2, 10min);
  EXPECT_THROW(retention_.check_room_for(job, {}), NoRoom);
  EXPECT_THAT(review(), ElementsAre(2)) << "the first is on workers that are down";
}

TEST_F(RetentionTest, OldImagesMakeWayForAPushButOnlyIfThatHelps) {
  for (int image = 0; image < 3; ++image) add_old_image(100 * kMegabyte);
  workers_.heartbeat(0).mutable_disk_use()->set_blobs(10 * kGigabyte);
  workers_.run_for(1s);
  EXPECT_THROW(check_capacity({{0, {.disk = 5 * kGigabyte}}}, membership_), NoRoom);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_THROW(check_capacity({{0, {.disk = 1200 * kMegabyte}}}, membership_), NoRoom);
  EXPECT_THAT(review(), ElementsAre(1, 2));
}

TEST_F(RetentionTest, APushCannotTakeTheRoomOfAnAcceptedJob) {
  const auto push = [&](uint64_t bytes) { check_capacity({{0, {.disk = bytes}}}, membership_); };
  push(900 * kMegabyte);
  add(record_of(kGigabyte));
  retention_.claim_room({});
  push(400 * kMegabyte);
  EXPECT_THROW(push(600 * kMegabyte), NoRoom);
}

TEST_F(RetentionTest, NothingTakesTheRoomOfASceneThatIsOnItsWay) {
  const RegionCopies arriving(context_, membership_, Placement(4, {0, 1, 2, 3}), 900 * kMegabyte);
  EXPECT_THROW(check_capacity({{0, {.disk = 500 * kMegabyte}}}, membership_), NoRoom);
  EXPECT_THROW(retention_.check_room_for(record_of(1500 * kMegabyte), {}), NoRoom);
}

TEST_F(RetentionTest, NorDoTheRepairsThatTheirAbsenceCauses) {
  for (int image = 0; image < 3; ++image) add_old_image(600 * kMegabyte);
  for (WorkerNumber worker = 0; worker < 4; ++worker)
    workers_.heartbeat(worker).set_free_bytes(100 * kMegabyte);
  keep_only(4, 1min);
  EXPECT_THAT(review(), IsEmpty());
}

TEST_F(RetentionTest, NorTheCopiesThatThoseRepairsLeaveBehind) {
  for (int image = 0; image < 3; ++image) add_old_image(600 * kMegabyte);
  std::vector<pb::Heartbeat> late;
  for (WorkerNumber worker = 0; worker < 4; ++worker) {
    workers_.heartbeat(worker).set_free_bytes(100 * kMegabyte);
    late.push_back(workers_.heartbeat(4 + worker));
  }
  keep_only(4, 1min);
  review();
  for (WorkerNumber worker = 0; worker < 4; ++worker) workers_.heartbeat(4 + worker) = late[worker];
  workers_.run_for(30s);
  ASSERT_EQ(membership_.up().size(), kWorkers);
  EXPECT_THAT(review(), IsEmpty());
  workers_.run_for(2min);
  EXPECT_THAT(review(), ElementsAre(1)) << "the disks really are that full";
}

TEST_F(RetentionTest, NorTheRepairsThatFillOneRackWhileTheOtherIsDown) {
  for (int image = 0; image < 3; ++image) add_old_image(100 * kMegabyte);
  for (WorkerNumber worker = 0; worker < kWorkers; ++worker) {
    pb::WorkerRecord& record = *workers_.heartbeat(worker).mutable_worker();
    record.set_domain(worker < 4 ? "left" : "right");
    workers_.restart(worker);
  }
  keep_only(4, 1min);
  for (WorkerNumber worker = 0; worker < 4; ++worker)
    workers_.heartbeat(worker).set_free_bytes(kDiskReserveOfJobs);
  workers_.run_for(1s);
  context_.disks.pressure.want(kMegabyte);
  EXPECT_THAT(review(), IsEmpty());
}

TEST_F(RetentionTest, BlobsCrowdTheDisksOnlyWhileFewWorkersAreDown) {
  for (WorkerNumber worker = 0; worker < kWorkers; ++worker)
    workers_.heartbeat(worker).mutable_disk_use()->set_blobs(2 * kGigabyte);
  keep_only(7, 5s);
  EXPECT_TRUE(retention_.are_disks_crowded());
  keep_only(6, 5s);
  EXPECT_FALSE(retention_.are_disks_crowded());
}

TEST_F(RetentionTest, AJobDoesNotWaitForTheRoomOfADiskThatHasFailed) {
  for (int image = 0; image < 3; ++image) add_old_image(600 * kMegabyte);
  workers_.heartbeat(7).set_cannot_write(true);
  workers_.run_for(11min);
  EXPECT_THROW(retention_.check_room_for(record_of(1900 * kMegabyte), {}), NoRoom);
  EXPECT_THAT(review(), ElementsAre(1));
}

TEST_F(RetentionTest, StraysAndAbandonedPushesMakeWayForAPushThatWasRefused) {
  Election::Entries entries = LeaderParts::entries();
  entries.erase("names/yard");
  pb::SceneRecord abandoned = scene_.record();
  abandoned.set_was_held(false);
  abandoned.set_state(pb::SceneRecord::UPLOADING);
  entries[HeldScene::kPrefix + LeaderParts::scene_id()] = abandoned.SerializeAsString();
  SceneLibrary library(context_, membership_, directory_, entries);
  library_.scenes().begin()->second.set_unreadable();  // So that it does not hold everything.
  const BlobId stray = BlobId::of(bytes_of(std::string("stray")));
  const auto pass = [&](Duration time) {
    review();
    workers_.run_for(time);
    review();
    library.review();
  };
  pass(2h);
  EXPECT_FALSE(context_.holds.is_garbage(stray));
  EXPECT_EQ(library.scenes().size(), 1);

  EXPECT_THROW(directory_.require_room_for(blob_ref(stray, kGigabyte)), NoRoom);
  pass(61min);
  EXPECT_TRUE(context_.holds.is_garbage(stray));
  EXPECT_TRUE(library.scenes().empty());
}

}  // namespace
}  // namespace ferry::testing
