#include <gmock/gmock.h>

#include "protocol/stored/store_keys.h"
#include "protocol/wire/blob_transfer.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Store : public CalmFarm {
 protected:
  Store() : CalmFarm(with_a_store()) {}

  static Scenario with_a_store() {
    Scenario stored = scenario();
    stored.has_store = true;
    return stored;
  }

  void lose_all_workers() {
    for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) farm_.lose(*machine);
    run_for(10s);
  }
  void add_workers(int count) {
    for (; count > 0; --count) farm_.start(farm_.add(Machine::Role::kWorker));
  }

  // The keys of the blobs and images.
  std::vector<std::string> keys() const {
    std::vector<std::string> found;
    for (const auto& entry : bucket_.objects()) {
      if (StoreKeys::subject_of(entry.first)) found.push_back(entry.first);
    }
    return found;
  }
  std::string key_of(const BlobId& id) const {
    const std::vector<std::string> all = keys();
    return all.at(std::ranges::find(all, std::optional(id), StoreKeys::subject_of) - all.begin());
  }

  std::vector<Asset> textures() const {
    std::vector<Asset> found;
    for (const auto& record : scene_.index->assets()) {
      if (record.asset.kind == AssetKind::kTexture) found.push_back(record.asset);
    }
    return found;
  }

  void remove_everything() {
    for (const pb::FarmInfo farm = ask_about_the_farm();
         const pb::SceneInfo& scene : farm.scenes()) {
      pb::ApiRequest request;
      request.mutable_remove()->set_scene(scene.id());
      *request.mutable_remove()->mutable_jobs() = scene.jobs();
      ask(request);
    }
  }

  std::vector<std::string> states_of(const Order& order) {
    pb::ApiRequest request;
    request.mutable_tiles()->set_job(order.job);
    for (uint32_t tile = 0; tile < film_tiles(order.shot.window()).count(); ++tile)
      request.mutable_tiles()->add_tiles(tile);
    const pb::ApiResponse response = ask(request);
    std::vector<std::string> states(response.states().begin(), response.states().end());
    std::ranges::sort(states);
    return states;
  }

  Bucket& bucket_ = farm_.bucket;
  const ToyScene& scene_ = toy_scenes().front();
};

TEST_F(Store, EachByteIsPutOnceAndNewWorkersReadEachRegionOnce) {
  ASSERT_TRUE(finishes(order(), 30s));
  ASSERT_TRUE(finishes(order(toy_scenes().back()), 30s));
  std::set<BlobId> blobs;
  size_t tiles = 0;
  for (const std::string& key : keys()) {
    EXPECT_EQ(bucket_.bytes_put[key], bucket_.objects().at(key).size());
    if (const auto part = StoreKeys::part_at(key)) {
      EXPECT_TRUE(blobs.insert(part->blob.id).second);
    }
    tiles += StoreKeys::pack_at(key).value_or(Pack{}).tiles.size();
  }
  EXPECT_EQ(tiles, states_of(orders_[0]).size() + states_of(orders_[1]).size());

  lose_all_workers();
  add_workers(6);
  run_for(30s);
  for (const std::string& key : keys()) EXPECT_EQ(bucket_.bytes_got[key], 0) << key;

  ASSERT_TRUE(finishes(order(), 30s));
  for (const auto& region : scene_.index->regions()) {
    EXPECT_EQ(bucket_.bytes_got[key_of(region.blob)], region.bytes);
    EXPECT_EQ(farm_.holders(Ledger::blob(region.blob)).size(), 2);
  }
  EXPECT_EQ(bucket_.bytes_got[key_of(toy_scenes().back().index->id())], 0);
}

TEST_F(Store, NewWorkersReadOnlyTheTexturePagesThatAFrameNeeds) {
  const ToyScene crates = bake_crates("crates", 40, 2 * kKilobyte, 8, 128);
  for (const ToyScene* scene : {&crates, &scene_}) ASSERT_TRUE(finishes(order(*scene), 30s));
  lose_all_workers();
  add_workers(4);
  for (const ToyScene* scene : {&crates, &scene_}) ASSERT_TRUE(finishes(order(*scene), 30s));
  run_for(1min);
  for (const auto& record : crates.index->assets())
    EXPECT_EQ(bucket_.bytes_got[key_of(record.asset.blob)], 0);
  EXPECT_GT(job_.counters().texture_bytes(), 0);
  for (const Asset& texture : textures())
    EXPECT_THAT(farm_.holders(Ledger::blob(texture.blob)), IsEmpty());
}

TEST_F(Store, ANewcomerTakesRegionsAndPagesFromItsPeers) {
  ASSERT_TRUE(finishes(order(), 30s));
  add_workers(12);
  run_for(30s);
  ASSERT_TRUE(finishes(order(), 30s));
  const auto has_blocks = [](const Machine* machine) {
    return !machine->disk.list("blocks").empty();
  };
  EXPECT_TRUE(std::ranges::any_of(farm_.remaining(Machine::Role::kWorker), has_blocks));
  for (const std::string& key : keys()) EXPECT_EQ(bucket_.bytes_got[key], 0) << key;
}

class FullDisks : public Store {
 protected:
  void SetUp() override {
    ASSERT_TRUE(finishes(order(), 30s));
    lose_all_workers();
    add_workers(4);
  }
  void expect_to_finish_as_two_fill(const Artist& artist) {
    const auto is_on_a_disk = [&](const auto& region) {
      return !farm_.holders(Ledger::blob(region.blob)).empty();
    };
    ASSERT_TRUE(
        run_until([&] { return std::ranges::all_of(scene_.index->regions(), is_on_a_disk); }, 30s));
    bucket_.delay = 2s;
    run_for(300ms);
    for (const size_t index : {0, 1}) worker(index).disk.set_full(true);
    bucket_.delay = {};
    EXPECT_TRUE(finishes(artist, 30s));
  }
};

TEST_F(FullDisks, StillServeTheStoresPages) {
  expect_to_finish_as_two_fill(place(orders_.emplace_back("ann/again", orders_[0])));
  EXPECT_GT(job_.counters().texture_bytes(), 0);
}

TEST_F(FullDisks, StillServeThemForAnotherShot) { expect_to_finish_as_two_fill(order()); }

TEST_F(Store, DamagedTexturesPauseTheJobUntilAPushMendsThem) {
  ASSERT_TRUE(finishes(order(), 30s));
  lose_all_workers();
  for (const Asset& texture : textures()) bucket_.put(key_of(texture.blob), Bytes(texture.bytes));
  add_workers(4);
  const Artist& artist = order();
  ASSERT_TRUE(run_until([&] { return job_.state() == pb::JobInfo::PAUSED; }, 20s));
  EXPECT_THAT(job_.reason(), HasSubstr("wrong bytes"));
  EXPECT_TRUE(finishes(artist, 3min));
}

TEST_F(Store, WorkersThatJoinWhileASceneIsFetchedShareTheFetching) {
  ASSERT_TRUE(finishes(order(), 30s));
  lose_all_workers();
  bucket_.delay = 2s;
  add_workers(1);
  const Artist& artist = order();
  ASSERT_TRUE(run_until([&] { return sightings_[Sighting::kDealing] == 1; }, 60s));
  add_workers(5);
  EXPECT_TRUE(run_until([&] { return sightings_[Sighting::kDealing] == 2; }, 3s));
  EXPECT_TRUE(finishes(artist, 60s));
}

TEST_F(Store, TheLibraryMayBeFarLargerThanTheDisks) {
  std::deque<ToyScene> scenes;
  for (uint32_t i = 0; i < 5; ++i)
    scenes.push_back(bake_crates(fmt::format("crates{}", i), 40 + i, 2 * kKilobyte, 24, 224 + i));
  const uint64_t room = scenes[0].index->texture_bytes();  // For two scenes, with their copies.
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker))
    machine->disk.set_capacity(kDiskReserve + room);
  run_for(5s);
  for (int round = 0; round < 2; ++round) {
    for (const ToyScene& scene : scenes)
      ASSERT_TRUE(finishes(order(scene), 60s)) << artists_.back().describe();
  }
  EXPECT_EQ(refused_pushes_, 0);
  EXPECT_GT(ask_about_the_farm().store().blob_bytes(), 4 * room);
  EXPECT_FALSE(states_of(orders_[0]).empty());
}

TEST_F(Store, AFrameIsTracedWhileItIsDownAndIsDoneOnlyAfterwards) {
  const Artist& artist = order();
  ASSERT_TRUE(run_until([&] { return orders_[0].job != 0; }, 10s));
  bucket_.is_down = true;
  restart_coordinators([] {});
  ASSERT_TRUE(run_until([&] { return job_.awaits_store(); }, 30s));
  EXPECT_EQ(job_.state(), pb::JobInfo::RUNNING);
  EXPECT_EQ(job_.least_samples(), job_.samples());
  EXPECT_THAT(job_.reason(), HasSubstr("it cannot be reached"));
  bucket_.is_down = false;
  EXPECT_TRUE(finishes(artist, 5s));
}

TEST_F(Store, APushIsRefusedWhileItIsFull) {
  bucket_.is_full = true;
  const Artist& artist = order();
  const auto is_told = [&] { return artist.describe().find("it is full") != std::string::npos; };
  const Time began = timeline_.now();
  EXPECT_TRUE(run_until(is_told, 20s)) << artist.describe();
  run_for(began + 20s - timeline_.now());
  // The client asks a standby now and then, but the leader's answer must still give the cause.
  run_until([&] { return artist.describe().find("does not lead") == std::string::npos; }, 5s);
  EXPECT_TRUE(is_told()) << artist.describe();
  EXPECT_THAT(ask_about_the_farm().store().trouble(), HasSubstr("it is full"));
  ASSERT_TRUE(run_until([&] { return refused_pushes_ > 0; }, 15s));
  bucket_.is_full = false;
  EXPECT_TRUE(finishes(artist, 30s));
}

TEST_F(Store, AWorkerThatCannotReachItIsNamedAndHoldsNothingUp) {
  ASSERT_TRUE(finishes(order(), 30s));
  lose_all_workers();
  add_workers(4);
  bucket_.cut_off = {worker(0).name};
  const Artist& artist = order();
  EXPECT_TRUE(run_until(
      [&] {
        return ask_about_the_farm().store().trouble().find(worker(0).name) != std::string::npos;
      },
      20s));
  EXPECT_TRUE(finishes(artist, 30s));
  EXPECT_TRUE(finishes(order(toy_scenes().back()), 40s));
  EXPECT_EQ(refused_pushes_, 0);
}

TEST_F(Store, ADamagedRegionPausesTheJobUntilAPushMendsIt) {
  ASSERT_TRUE(finishes(order(), 30s));
  lose_all_workers();
  const BlobId region = scene_.index->regions()[0].blob;
  bucket_.put(key_of(region), Bytes(scene_.index->regions()[0].bytes));
  add_workers(4);
  const Artist& artist = order();
  ASSERT_TRUE(run_until([&] { return job_.state() == pb::JobInfo::PAUSED; }, 20s));
  EXPECT_THAT(job_.reason(), HasSubstr("wrong bytes"));
  EXPECT_TRUE(finishes(artist, 90s));
  EXPECT_TRUE(bucket_.has(Ledger::blob(region)));
}

TEST_F(Store, TheTilesOfADamagedPackAreTracedAndStoredAgain) {
  ASSERT_TRUE(finishes(order(), 30s));
  const std::vector<std::string> states = states_of(orders_[0]);
  lose_all_workers();
  EXPECT_EQ(states_of(orders_[0]), states);
  const std::string key = keys().back();
  bucket_.put(key, Bytes(bucket_.objects().at(key).size()));
  add_workers(4);
  EXPECT_EQ(states_of(orders_[0]), states);
  run_for(5s);
  for (const Pack pack = StoreKeys::pack_at(key).value(); const Pack::Tile& tile : pack.tiles)
    EXPECT_TRUE(
        bucket_.has(Ledger::tile_state(orders_[0].job, tile.tile, orders_[0].shot.samples)));
}

TEST_F(Store, CollectionSparesWhatIsPinnedAndWhatIsAnotherFarms) {
  ASSERT_TRUE(finishes(order(), 30s));
  const std::vector<std::string> all = keys();
  const StoreKeys own = StoreKeys::around(all[0]);
  const std::string foreign = StoreKeys(1).of(StoreKeys::part_at(all[0]).value().blob);
  bucket_.put(foreign, bucket_.objects().at(all[0]));

  bucket_.put(own.pins_of("nightly") + "torn", {});
  remove_everything();
  run_for(1min);
  EXPECT_EQ(keys().size(), all.size() + 1);

  const std::string ids =
      pack_ids({StoreKeys::subject_of(all[0]).value(), StoreKeys::subject_of(all.back()).value()});
  const std::string pin = own.pin("nightly", bytes_of(ids));
  bucket_.put(pin, {ids.begin(), ids.end()});
  bucket_.remove(own.pins_of("nightly") + "torn");
  bucket_.garbling = 1;
  run_for(10s);
  bucket_.garbling = 0;
  run_for(1min);
  std::vector<std::string> spared = {foreign, all[0]};
  std::ranges::copy_if(all, std::back_inserter(spared),
                       [&](const std::string& key) { return key.starts_with(own.images()); });
  EXPECT_EQ(keys(), spared);

  bucket_.remove(pin);
  run_for(2min);
  EXPECT_THAT(keys(), ::testing::ElementsAre(foreign));
}

TEST_F(Store, NoLeaderReliesOnWhatAnEarlierOneMayYetDelete) {
  ASSERT_TRUE(finishes(order(), 30s));
  const std::vector<std::string> old = keys();
  remove_everything();
  bucket_.refuses_removals = true;
  run_for(20s);
  restart_coordinators([] {});
  ASSERT_TRUE(finishes(order(), 30s));
  ASSERT_TRUE(bucket_.objects().contains(old[0]));
  for (const std::string& key : old) bucket_.remove(key);
  for (const auto& entry : scene_.blobs.all()) EXPECT_TRUE(bucket_.has(Ledger::blob(entry.first)));
}

}  // namespace
}  // namespace ferry::simulator
