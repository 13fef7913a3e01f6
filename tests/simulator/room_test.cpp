#include <gmock/gmock.h>

#include "simulator/cramped_farm.h"
#include "simulator/hoarder.h"
#include "simulator/simulation.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;

TEST_F(Room, AQueueHoldsUpNoRepair) {
  leave_room_on_all(30 * kMegabyte);
  ASSERT_GT(flood(4), 4);
  for (int lost = 0; lost < 2; ++lost) {
    farm_.lose(worker(0));
    run_for(15s);
    EXPECT_EQ(fewest_copies(), 2);
  }
}

TEST_F(Room, LastCopiesAreHandedOverEvenIntoTheReserve) {
  leave_room_on_all(0);
  for (size_t index = 1; index < 4; ++index) {
    Machine& leaver = worker(index);
    leaver.running->process.run([&leaver] { leaver.running->worker->hand_over([] {}); });
  }
  run_for(10s);
  while (workers().size() > 1) farm_.lose(worker(1));
  EXPECT_EQ(fewest_copies(), 1);
}

TEST_F(Room, AnHeirThatCannotTakeEverythingTakesTheSceneBeforeTheTiles) {
  for (int image = 0; image < 8; ++image) ASSERT_TRUE(is_done_within(submit(frame(8)), 60s));
  const std::vector<Machine*> leavers = workers();
  Machine& heir = add_worker(0);
  uint64_t scene_bytes = 0;
  for (const auto& entry : Crunch::scene().blobs.all()) scene_bytes += entry.second.size();
  heir.disk.set_capacity(kDiskReserveOfJobs / 2 + scene_bytes + kMegabyte);
  run_for(3s);
  for (Machine* leaver : leavers)
    leaver->running->process.run([leaver] { leaver->running->worker->hand_over([] {}); });
  run_for(8s);
  for (Machine* leaver : leavers) farm_.lose(*leaver);
  for (const BlobId& id : orders_.front().blobs())
    ASSERT_EQ(farm_.holders(Ledger::blob(id)).size(), 1);
  EXPECT_LT(heir.disk.free_bytes(), kDiskReserveOfJobs / 2) << "the tiles take what is left";
}

TEST_F(Room, RepairsLeaveTheReserveOfAVolumeThatWorkersShare) {
  uint64_t used = 0;
  for (const Machine* machine : workers()) used += machine->disk.used_bytes();
  for (size_t index = 1; index < 4; ++index) worker(index).disk.share_volume_of(worker(0).disk);
  worker(0).disk.set_capacity(used + kDiskReserveOfJobs + worker(3).disk.used_bytes() / 3);
  run_for(3s);
  const uint64_t before = worker(0).disk.free_bytes();
  farm_.crash(worker(3), Farm::Crash::kKill);
  run_for(1min);
  EXPECT_LT(worker(0).disk.free_bytes(), before - kOddments);
  EXPECT_GT(worker(0).disk.free_bytes(), kDiskReserveOfJobs - kOddments);
}

TEST_F(Room, TilesGoPastSmallDisksThoughHalfAreSmall) {
  for (const size_t index : {0, 1}) leave_room(worker(index), kMegabyte / 2);
  run_for(3s);
  ASSERT_TRUE(is_done_within(submit(frame(8)), 60s));
  for (const size_t index : {0, 1})
    EXPECT_GT(worker(index).disk.free_bytes(), kDiskReserveOfJobs - kOddments);
}

TEST_F(Room, AWorkerThatReturnsWithASmallerDiskFetchesOnlyWhatFits) {
  for (const Duration absence : {Duration(10s), Duration(100ms)}) {
    Machine& machine = worker(absence == 10s ? 0 : 1);
    farm_.crash(machine, Farm::Crash::kKill);
    machine.disk.replace_with({});
    leave_room(machine, kMegabyte / 2);
    run_for(absence);
    farm_.start(machine);
    run_for(30s);
    EXPECT_GT(machine.disk.free_bytes(), kDiskReserveOfJobs - kOddments);
    EXPECT_EQ(fewest_copies(), 2);
  }
}

TEST_F(Room, AWorkerWithNoRegionIsGivenTheIndexOnlyOnceItHasRoom) {
  Machine& late = add_worker(kDiskReserve - kDiskReserveOfJobs);
  const std::string index = "blobs/" + Crunch::scene().index->id().hex();
  run_for(15s);
  EXPECT_FALSE(late.disk.files().contains(index));
  leave_room(late, kGigabyte);
  run_for(15s);
  EXPECT_TRUE(late.disk.files().contains(index));
}

TEST_F(Room, JobsThatWaitForAPushLetItOntoTheDisks) {
  leave_room_on_all(30 * kMegabyte);
  ASSERT_GT(flood(4), 4);
  lose_all_workers();
  for (int added = 0; added < 2; ++added) add_worker(30 * kMegabyte);
  run_for(15s);
  for (Machine* machine : workers()) leave_room(*machine, 25 * kMegabyte);
  order(Crunch::scene());
  run_for(30s);
  EXPECT_EQ(ask_about_the_farm().scenes(0).lost_regions(), 0);
  EXPECT_EQ(failed_uploads_, 0);
}

TEST_F(Room, TheLastWorkerThatAJobFitsIsNotDrainedOrIsUsedAllTheSame) {
  const uint32_t number = offer_paused(frame_with_a_large_shot());
  for (int added = 0; added < 2; ++added) add_worker(kGigabyte, 8 * kMegabyte);
  run_for(5s);
  for (const size_t index : {0, 1, 2}) change(worker(index), pb::WorkerChange::DRAIN);
  pb::ApiRequest request;
  request.mutable_change_worker()->set_worker(worker(3).name);
  request.mutable_change_worker()->set_action(pb::WorkerChange::DRAIN);
  EXPECT_THAT(offer(request).message(), HasSubstr("no worker would have the memory"));
  run_for(20s);
  farm_.lose(worker(3));
  set_paused(number, false);
  EXPECT_TRUE(is_done_within(number, 60s)) << job(number).reason();
}

TEST_F(Room, ARefinementThatFitsNoWorkerIsRefused) {
  const uint32_t draft = submit(frame_with_a_large_shot());
  ASSERT_TRUE(is_done_within(draft, 30s));
  for (Machine* machine : workers()) {
    machine->memory = 8 * kMegabyte;
    restart(*machine);
  }
  run_for(5s);
  pb::ApiRequest request;
  request.mutable_submit()->set_request_key("finer");
  request.mutable_submit()->set_refines(draft);
  request.mutable_submit()->set_samples(4);
  EXPECT_THAT(offer(request).message(), HasSubstr("give the workers more memory"));
}

TEST_F(RoomInRacks, CopiesStayInOneRackOnlyWhileTheOtherHasNoRoom) {
  leave_room(worker(2), 0);
  run_for(3s);
  farm_.lose(worker(3));
  run_for(15s);
  EXPECT_EQ(fewest_copies(), 2);
  leave_room(worker(2), kGigabyte);
  run_for(30s);
  for (const BlobId& id : orders_[0].blobs()) EXPECT_TRUE(farm_.is_safe(Ledger::blob(id)));
}

TEST_F(RoomInRacks, AnAcceptedJobDoesWithoutARackThatHasNoRoomForItsImage) {
  const uint32_t number = offer_paused(frame(16));
  leave_room(worker(2), 4 * kMegabyte);
  run_for(3s);
  farm_.lose(worker(3));
  run_for(15s);
  set_paused(number, false);
  EXPECT_TRUE(is_done_within(number, 60s)) << job(number).reason();
  EXPECT_GT(worker(2).disk.free_bytes(), kDiskReserveOfJobs - kMegabyte / 2);
}

TEST_F(RoomWithAStore, ABacklogFarLargerThanTheDisksIsTracedInTurn) {
  lose_all_workers();
  uint32_t last = 0;
  for (int i = 0; i < 12; ++i) last = submit(frame(4));
  for (int added = 0; added < 2; ++added) add_worker(16 * kMegabyte);
  const auto is_full = [](const Machine* one) {
    return one->disk.free_bytes() < kDiskReserveOfJobs / 2;
  };
  for (int second = 0; second < 300 && !has_ended(job(last)); ++second)
    ASSERT_FALSE(run_until([&] { return std::ranges::any_of(workers(), is_full); }, 1s));
  EXPECT_EQ(job(last).state(), pb::JobInfo::DONE) << job(last).reason();
}

TEST_F(RoomWithAStore, TriesPastTheirTimeMakeWayForAScene) {
  pb::ApiRequest attempt = frame(8);
  attempt.mutable_submit()->mutable_shot()->assign(
      R"({"resolution": [256, 256], "spp": 4096, "lights": [{"type": "environment"}]})");
  const uint32_t old = submit(attempt);
  ASSERT_TRUE(run_until([&] { return job(old).least_samples() > 0; }, 60s));
  pb::ApiRequest cancel;
  cancel.mutable_cancel()->set_job(old);
  ask(cancel);
  run_for(10s);
  for (Machine* machine : workers()) machine->disk.set_capacity(kDiskReserve);
  // An idle scene that loses regions is left to the store.
  for (Machine* machine : {workers()[0], workers()[1]}) farm_.lose(*machine);
  run_for(Hoarder::kKeepImages);
  ASSERT_TRUE(ask_about_the_farm().scenes(0).shelved());
  EXPECT_TRUE(is_done_within(submit(frame(1)), 60s));
  EXPECT_EQ(job(old).job(), 0);
}

TEST_F(RoomWithAStore, CancelledTriesExpireOnceTheirTilesAreInTheWay) {
  pb::ApiRequest cancel;
  while (const uint32_t number = offer(frame_of_many_tiles("")).job().job()) {
    run_for(500ms);
    cancel.mutable_cancel()->set_job(number);
    ask(cancel);
  }
  run_for(Hoarder::kKeepImages + 5s);
  EXPECT_LE(ask_about_the_farm().jobs_size(), 2);
  submit(frame_of_many_tiles("bob"));
}

TEST_F(RoomWithAStore, OneArtistGetsHalfOfTheTiles) {
  while (const uint32_t number = offer(frame_of_many_tiles("ann")).job().job())
    set_paused(number, true);
  submit(frame_of_many_tiles("bob"));
}

TEST_F(RoomWithAStore, OneArtistGetsHalfOfTheDisks) {
  leave_room_on_all(60 * kMegabyte);
  EXPECT_GT(flood(10, "ann"), 1);
  submit(frame(10, "bob"));
}

TEST_F(RoomWithAStore, FramesThatWaitOnlyForTheStoreHaveLeftTheQueue) {
  farm_.bucket.is_down = true;
  for (uint32_t i = 0; i < scenario_.max_waiting_jobs + 1; ++i) {
    const uint32_t number = submit(frame(1, "ann"));
    ASSERT_TRUE(run_until([&] { return job(number).awaits_store(); }, 30s));
  }
}

TEST_F(RoomWithAStore, AShotThatFitsNoKnownWorkerIsRefusedThoughAllAreDown) {
  lose_all_workers();
  pb::ApiRequest request = frame(1);
  request.mutable_submit()->mutable_shot()->append(4 * kMegabyte, ' ');
  EXPECT_EQ(offer(request).status(), pb::ApiResponse::BAD_INPUT);
}

TEST_F(RoomWithAStore, AJobTooLargeForTheWorkersThatComeStopsNoOtherAndIsKept) {
  lose_all_workers();
  const uint32_t large = submit(frame_with_a_large_shot());
  const uint32_t small = submit(frame(1));
  for (int added = 0; added < 4; ++added) add_worker(kGigabyte, 8 * kMegabyte);
  EXPECT_TRUE(is_done_within(small, 20s));
  run_for(5min);
  EXPECT_TRUE(job(large).stalled()) << "the larger workers may only be booting";
  run_for(8min);
  EXPECT_FALSE(has_ended(job(large)));
  EXPECT_TRUE(job(large).stalled());
}

TEST(Crunch, EveryJobEndsOnCrampedDisks) {
  for (const bool store : {false, true}) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      const Variation variation{.seed = seed, .store = store, .cramped = true};
      EXPECT_EQ(simulate(variation.scenario()).violation, "") << variation.replay_command();
    }
  }
}

}  // namespace
}  // namespace ferry::simulator
