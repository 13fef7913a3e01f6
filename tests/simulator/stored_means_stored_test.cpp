#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

using StoredMeansStored = StoredFarm;

TEST_F(StoredMeansStored, APushStoresAgainWhatTheStoreHasLostUnnoticed) {
  const std::vector<std::string> keys = keys_in("blobs");
  for (size_t i = 0; i < keys.size(); i += 3) bucket_.remove(keys[i]);
  bucket_.put(keys[1], {1});
  ASSERT_TRUE(push_again().scene().held());
  EXPECT_TRUE(has_all(bucket_, scene_.blobs));
}

TEST_F(StoredMeansStored, APushAsksForEveryLostBlobThatNoWorkerHas) {
  scale_to(0);
  int lost = 0;
  for (const std::string& key : keys_in("blobs")) {
    const BlobId id = StoreKeys::subject_of(key).value();
    if (id == scene_.index->id() || !scene_.blobs.all().contains(id) || id.low % 2 == 0) continue;
    bucket_.remove(key);
    ++lost;
  }
  scale_to(2);
  EXPECT_FALSE(push_again().scene().held());
  run_for(1s);
  EXPECT_EQ(push_again().wanted_size(), lost);
}

TEST_F(StoredMeansStored, ASceneThatTheWorkersHaveIsPushedWhileTheStoreIsDown) {
  bucket_.is_down = true;
  EXPECT_TRUE(push_again().scene().held());
  restart_coordinators([] {});
  EXPECT_TRUE(push_again().scene().held());
}

TEST_F(StoredMeansStored, ADamagedBlobStaysLostThroughTimeAndElections) {
  scale_to(0);
  const std::vector<std::string> keys = keys_in("blobs");
  const std::string region = *std::ranges::find(
      keys, std::optional(scene_.index->regions()[0].blob), StoreKeys::subject_of);
  const Bytes sound = bucket_.objects().at(region);
  bucket_.put(region, Bytes(sound.size()));
  scale_to(2);
  pb::ApiRequest request;
  request.mutable_submit()->set_request_key("more");
  request.mutable_submit()->set_refines(orders_[0].job);
  request.mutable_submit()->set_samples(kMaxSamples);
  const uint32_t job = ask(request).job().job();
  ASSERT_TRUE(run_until([&] { return info(job).state() == pb::JobInfo::PAUSED; }, 30s));
  scale_to(0);
  run_for(3min);
  EXPECT_FALSE(ask_about_the_farm().scenes(0).stored());
  restart_coordinators([] {});
  EXPECT_FALSE(ask_about_the_farm().scenes(0).stored());
  bucket_.put(region, sound);
  run_for(10s);
  EXPECT_TRUE(ask_about_the_farm().scenes(0).stored());
}

TEST_F(StoredMeansStored, AMomentOfWrongBytesCostsAnImageOnlyAMoment) {
  scale_to(0);
  pb::ApiRequest request;
  request.mutable_tiles()->set_job(orders_[0].job);
  request.mutable_tiles()->add_tiles(0);
  bucket_.garbling = 1;
  ASSERT_NE(call(request, 3s).status(), pb::ApiResponse::OK);
  run_for(3s);
  ASSERT_FALSE(info(orders_[0].job).stored());
  bucket_.garbling = 0;
  EXPECT_TRUE(run_until([&] { return call(request, 0s).states_size() == 1; }, 4s));
}

TEST_F(StoredMeansStored, AnImageThatLacksAPackIsCompletedWithNobodyAsking) {
  ASSERT_GT(keys_in("images").size(), 1);
  restart_coordinators([&] { bucket_.remove(keys_in("images").back()); });
  EXPECT_TRUE(has_image(bucket_, orders_[0]));
  EXPECT_TRUE(is_listed_as_stored());

  scale_to(0);
  restart_coordinators([&] { bucket_.put(keys_in("images").back(), {1}); });
  EXPECT_FALSE(is_listed_as_stored());
}

TEST_F(StoredMeansStored, AJobWhoseScenesRecordIsLostComesBackWithAPush) {
  restart_coordinators([&] {
    std::map<std::string, std::string> records = farm_.etcd.entries();
    std::erase_if(records,
                  [](const auto& one) { return one.first.starts_with("/ferry/data/scenes/"); });
    farm_.etcd.go_back_to(records);
  });
  ASSERT_EQ(ask_about_the_farm().jobs_size(), 0);
  ASSERT_TRUE(push_again().scene().held());
  run_for(10s);
  ASSERT_EQ(ask_about_the_farm().jobs_size(), 1);
  EXPECT_TRUE(info(orders_[0].job).stored());
}

TEST_F(StoredMeansStored, AStoreThatComesBackFromAnOutageWithLessIsFilledAgain) {
  const std::string marker = StoreKeys::around(keys_in("blobs").at(0)).marker();
  for (const std::string& key : keys_in("")) bucket_.remove(key);
  run_for(30s);
  bucket_.put(marker, {});
  run_for(1min);
  EXPECT_TRUE(has_all(bucket_, scene_.blobs));
  EXPECT_TRUE(has_image(bucket_, orders_[0]));
}

TEST_F(StoredMeansStored, SoIsOneThatFailsOverToAnOlderCopyUnseen) {
  const std::string probe = StoreKeys::around(keys_in("blobs").at(0)).probe();
  const Bytes older = bucket_.objects().at(probe);
  run_for(30s);
  for (const std::string& key : keys_in("blobs")) bucket_.remove(key);
  bucket_.put(probe, older);
  run_for(30s);
  EXPECT_TRUE(has_all(bucket_, scene_.blobs));
}

// The replica has the latest probe, so nothing shows that it lags.
TEST_F(StoredMeansStored, ADrainDoesNotRelyOnWhatAFailoverHasLost) {
  run_for(30s);
  for (const char* folder : {"blobs", "images"}) {
    for (const std::string& key : keys_in(folder)) bucket_.remove(key);
  }
  for (int gone = 0; gone < 2; ++gone) {
    change(worker(0), pb::WorkerChange::DRAIN);
    ASSERT_TRUE(run_until([&] { return is_drained(worker(0)); }, 1min));
    farm_.lose(worker(0));
  }
  EXPECT_TRUE(has_all(bucket_, scene_.blobs));
  EXPECT_TRUE(has_image(bucket_, orders_[0]));
}

TEST_F(StoredMeansStored, ASkyIsNotLostHoweverLongTheStoreCannotBeListed) {
  finish_one_with_a_sky();
  scale_to(0);
  const Artist& artist = place(orders_.emplace_back("ann/again", orders_.back()));
  ASSERT_TRUE(run_until([&] { return orders_.back().job != 0; }, 30s));
  restart_coordinators([&] { bucket_.is_down = true; });
  run_for(kBootingTime + 1min);
  bucket_.is_down = false;
  scale_to(2);
  EXPECT_TRUE(finishes(artist, 2min)) << artist.describe();
}

class MovedStore : public StoredFarm {
 protected:
  void copy() {
    for (const auto& [key, bytes] : bucket_.objects()) moved_.put(key, bytes);
  }
  // The workers live through it.
  void move_to(const std::string& location) {
    farm_.store_location = location;
    for (Machine* machine : farm_.remaining(Machine::Role::kCoordinator)) restart(*machine);
  }

  // Another leads before it is back. Returns where the farm's store then is.
  std::string hand_over(Machine& machine, const std::string& location) {
    farm_.crash(machine, Farm::Crash::kKill);
    run_for(15s);
    farm_.store_location = location;
    farm_.start(machine);
    run_for(15s);
    return ask_about_the_farm().store().location();
  }

  // The store is gone for good. Each worker leaves in turn, and then the farm gets an empty store.
  void expect_to_outlast(const std::function<void(Machine&)>& retire) {
    run_for(15s);
    for (const std::string& key : keys_in("")) bucket_.remove(key);
    const std::vector<Machine*> old = farm_.remaining(Machine::Role::kWorker);
    for (size_t i = 0; i < old.size(); ++i) farm_.start(farm_.add(Machine::Role::kWorker));
    run_for(30s);
    for (Machine* machine : old) retire(*machine);
    for (uint32_t tile = 0; tile < film_tiles(orders_[0].shot.window()).count(); ++tile)
      ASSERT_TRUE(
          farm_.survives(Ledger::tile_state(orders_[0].job, tile, orders_[0].shot.samples)));
    move_to("moved");
    run_for(1min);
    EXPECT_TRUE(has_all(moved_, scene_.blobs));
    EXPECT_TRUE(has_image(moved_, orders_[0]));
  }

  Bucket& moved_ = farm_.moved_bucket;
};

TEST_F(MovedStore, PacksThatWentToTheFormerOneDoNotCount) {
  copy();
  const size_t before = keys_in("images").size();
  const Artist& artist = order();
  while (keys_in("images").size() == before) timeline_.step();
  move_to("moved");
  ASSERT_TRUE(finishes(artist, 60s));
  EXPECT_TRUE(has_image(moved_, orders_.back()));
}

TEST_F(MovedStore, WhatAWorkerPutsInAnotherCopyDoesNotCount) {
  copy();
  Machine& stray = worker(0);
  farm_.connect_to_store = [&](Machine& machine) {
    return std::make_unique<SimulatedObjectStore>(timeline_, &machine == &stray ? moved_ : bucket_,
                                                  machine.running->process, machine.name);
  };
  restart(stray);
  run_for(15s);
  const ToyScene& scene = toy_scenes()[1];
  ASSERT_TRUE(finishes(order(scene), 2min));
  EXPECT_TRUE(has_all(bucket_, scene.blobs));
  EXPECT_TRUE(has_image(bucket_, orders_.back()));
  run_for(1min);
  ASSERT_TRUE(finishes(order(scene), 2min));
  EXPECT_TRUE(has_image(bucket_, orders_.back()));
  EXPECT_THAT(ask_about_the_farm().store().trouble(), ::testing::HasSubstr(stray.name));

  farm_.connect_to_store = nullptr;
  restart(stray);
  run_for(5s);
  EXPECT_EQ(ask_about_the_farm().store().trouble(), "");
}

TEST_F(MovedStore, AMoveEndsOnceNoCoordinatorHasTheNewLocation) {
  const std::vector<Machine*> both = farm_.remaining(Machine::Role::kCoordinator);
  ASSERT_EQ(hand_over(*both[0], "moved"), "bucket");
  ASSERT_EQ(hand_over(*both[1], "bucket"), "moved");
  ASSERT_EQ(hand_over(*both[0], "moved"), "moved");
  EXPECT_EQ(hand_over(*both[0], "bucket"), "bucket");
}

TEST_F(MovedStore, ACoordinatorThatHadTheNewLocationOnlyBeforeTheMoveIsOverlooked) {
  const std::vector<Machine*> both = farm_.remaining(Machine::Role::kCoordinator);
  ASSERT_EQ(hand_over(*both[0], "moved"), "bucket");
  ASSERT_EQ(hand_over(*both[0], "bucket"), "bucket");
  ASSERT_EQ(hand_over(*both[1], "moved"), "bucket");
  ASSERT_EQ(hand_over(*both[0], "bucket"), "moved");
  EXPECT_EQ(hand_over(*both[1], "moved"), "moved");
}

TEST_F(MovedStore, AnEmptyOneIsGivenEverything) {
  move_to("moved");
  run_for(20s);
  EXPECT_TRUE(has_all(moved_, scene_.blobs));
  EXPECT_TRUE(has_image(moved_, orders_[0]));
  restart_coordinators([&] { moved_.is_down = true; });
  EXPECT_TRUE(ask_about_the_farm().scenes(0).stored());
  EXPECT_TRUE(is_listed_as_stored());
}

TEST_F(MovedStore, OneThatCannotBeListedIsNotSaidToHaveAnything) {
  moved_.is_down = true;
  for (int term = 0; term < 2; ++term) {
    move_to("moved");
    run_for(15s);
    EXPECT_FALSE(ask_about_the_farm().scenes(0).stored());
    EXPECT_FALSE(is_listed_as_stored());
    EXPECT_FALSE(info(orders_[0].job).stored());
    EXPECT_FALSE(push_again().scene().held());
  }
  for (const size_t leaver : {0, 1}) change(worker(leaver), pb::WorkerChange::DRAIN);
  run_for(1min);
  for (int gone = 0; gone < 2; ++gone) farm_.lose(worker(0));
  moved_.is_down = false;
  run_for(2min);
  EXPECT_TRUE(has_all(moved_, scene_.blobs));
  EXPECT_TRUE(has_image(moved_, orders_[0]));
}

TEST_F(MovedStore, ABlobThatIsStillBeingCopiedIsNotDeleted) {
  scale_to(0);
  copy();
  const std::vector<std::string> keys = keys_in("blobs");
  const std::string key =
      *std::ranges::find(keys, scene_.index->regions()[0].blob, StoreKeys::subject_of);
  moved_.put(key, Bytes(1));
  move_to("moved");
  run_for(20s);
  ASSERT_TRUE(moved_.objects().contains(key));
  moved_.put(key, bucket_.objects().at(key));
  run_for(1min);
  EXPECT_TRUE(ask_about_the_farm().scenes(0).stored());
}

TEST_F(MovedStore, DrainsDoNotRelyOnAStoreThatIsGone) {
  expect_to_outlast([&](Machine& machine) {
    change(machine, pb::WorkerChange::DRAIN);
    ASSERT_TRUE(run_until([&] { return is_drained(machine); }, 1min));
    farm_.lose(machine);
  });
}

TEST_F(MovedStore, RepairsDoNotRelyOnAStoreThatIsGone) {
  expect_to_outlast([&](Machine& machine) {
    farm_.lose(machine);
    run_for(1min);
  });
}

TEST_F(MovedStore, AFormerOneThatLacksItsMarkerIsNotTakenForEmpty) {
  move_to("moved");
  run_for(20s);
  for (const std::string& key : keys_in("")) bucket_.remove(key);
  move_to("bucket");
  run_for(20s);
  EXPECT_THAT(ask_about_the_farm().store().trouble(), ::testing::HasSubstr("not mounted"));
  EXPECT_TRUE(bucket_.objects().empty());
}

}  // namespace
}  // namespace ferry::simulator
