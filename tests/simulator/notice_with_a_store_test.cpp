// A worker with notice finds its last copies in the store, or else does not go without them.

#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

class NoticeWithAStore : public StoredFarm {
 protected:
  // By then the job is closed, and its scene is no longer in demand.
  NoticeWithAStore() { run_for(30s); }

  // As in a failover to a replica that has the latest probe.
  void lose(const std::string& folder) {
    for (const std::string& key : keys_in(folder)) bucket_.remove(key);
  }
  // Returns whether those workers were let go within the limit. They are lost in any case.
  bool reclaim(size_t workers, Duration limit = 25s) {
    std::vector<Machine*> leavers = farm_.remaining(Machine::Role::kWorker);
    const size_t staying = leavers.size() - workers;
    leavers.resize(workers);
    for (Machine* machine : leavers) {
      const auto go = [this, machine] { timeline_.after({}, [=, this] { farm_.lose(*machine); }); };
      machine->running->process.run([machine, go] { machine->running->worker->hand_over(go); });
    }
    const auto are_gone = [&] { return farm_.remaining(Machine::Role::kWorker).size() == staying; };
    const bool were_let_go = run_until(are_gone, limit);
    while (!are_gone()) farm_.lose(worker(0));
    return were_let_go;
  }
  size_t count_lost_tiles(const Order& order) {
    size_t lost = 0;
    for (uint32_t tile = 0; tile < film_tiles(order.shot.window()).count(); ++tile)
      lost += farm_.survives(Ledger::tile_state(order.job, tile, order.shot.samples)) ? 0 : 1;
    return lost;
  }
  void expect_nothing_lost() {
    for (const auto& blob : scene_.blobs.all())
      ASSERT_TRUE(farm_.survives(Ledger::blob(blob.first)));
    for (const Order& order : orders_) EXPECT_EQ(count_lost_tiles(order), 0);
  }
};

TEST_F(NoticeWithAStore, ASceneThatTheStoreHasLostDoesNotGoWithTheWorkers) {
  lose("blobs");
  EXPECT_TRUE(reclaim(3));
  expect_nothing_lost();
}

TEST_F(NoticeWithAStore, TheLastWorkersStoreAgainWhatTheStoreHasLost) {
  lose("blobs");
  lose("images");
  EXPECT_TRUE(reclaim(4));
  expect_nothing_lost();
}

TEST_F(NoticeWithAStore, AnImageThatHasJustBeenFinishedIsLookedForToo) {
  ASSERT_TRUE(finishes(order(), 30s));
  lose("images");
  EXPECT_TRUE(reclaim(3));
  expect_nothing_lost();
}

TEST_F(NoticeWithAStore, ANewLeaderTrustsTheStoreNoMore) {
  lose("blobs");
  lose("images");
  bucket_.service_time = 200ms;
  for (Machine* machine : farm_.remaining(Machine::Role::kCoordinator)) restart(*machine);
  reclaim(3);
  expect_nothing_lost();
}

class NoticeDuringAnElection : public NoticeWithAStore,
                               public testing::WithParamInterface<Duration> {};

TEST_P(NoticeDuringAnElection, TheLastWorkersStoreAgainWhatTheStoreHasLost) {
  lose("blobs");
  bucket_.service_time = GetParam();
  for (Machine* machine : farm_.remaining(Machine::Role::kCoordinator)) restart(*machine);
  reclaim(4);
  expect_nothing_lost();
}

TEST_P(NoticeDuringAnElection, NorDoesAStandbyLetThemGoAsItTakesOver) {
  lose("blobs");
  bucket_.service_time = GetParam();
  farm_.crash(farm_.leader(), Farm::Crash::kKill);
  reclaim(4);
  expect_nothing_lost();
}

INSTANTIATE_TEST_SUITE_P(StoresOfAnySpeed, NoticeDuringAnElection,
                         testing::Values(0ms, 5ms, 20ms, 50ms));

TEST_F(NoticeWithAStore, TheLastWorkersWaitForAStoreThatIsJustBackFromAnOutage) {
  for (const auto role : {Machine::Role::kCoordinator, Machine::Role::kWorker}) {
    for (const Machine* machine : farm_.remaining(role)) bucket_.cut_off.insert(machine->name);
  }
  run_for(15s);
  lose("blobs");
  lose("images");
  bucket_.cut_off.clear();
  EXPECT_TRUE(reclaim(4));
  expect_nothing_lost();
}

TEST_F(NoticeWithAStore, TheLastWorkersWaitWhileAStoreThatHasGoneBackIsListedAgain) {
  const std::string probe = StoreKeys::around(keys_in("blobs").front()).probe();
  lose("blobs");
  lose("images");
  bucket_.remove(probe);
  bucket_.service_time = 20ms;
  ASSERT_TRUE(run_until([&] { return bucket_.objects().contains(probe); }, 15s));
  run_for(50ms);
  EXPECT_TRUE(reclaim(4));
  expect_nothing_lost();
}

TEST_F(NoticeWithAStore, TheLastWorkersStoreWhatTheyCanThoughMostAreCutOffFromTheStore) {
  for (size_t index = 1; index < 4; ++index) bucket_.cut_off.insert(worker(index).name);
  run_for(2min);
  lose("blobs");
  reclaim(4);
  EXPECT_FALSE(keys_in("blobs").empty());
}

TEST_F(NoticeWithAStore, TheLastWorkersWaitThoughTheyHaveOnlyJustBeenRestarted) {
  lose("blobs");
  lose("images");
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) restart(*machine);
  const auto has_started = [](const Machine* one) { return one->running && one->running->worker; };
  const std::vector<Machine*> workers = farm_.remaining(Machine::Role::kWorker);
  ASSERT_TRUE(run_until([&] { return std::ranges::all_of(workers, has_started); }, 5s));
  EXPECT_TRUE(reclaim(4));
  expect_nothing_lost();
}

TEST_F(NoticeWithAStore, LastCopiesAreHandedOverIfTheStoreIsTooSlowToSearch) {
  lose("blobs");
  lose("images");
  bucket_.service_time = 2s;
  EXPECT_TRUE(reclaim(3));
  expect_nothing_lost();
}

TEST_F(NoticeWithAStore, NothingIsCopiedThatTheStoreHas) {
  const auto blob_bytes = [&] { return ask_about_the_farm().workers(3).disk_use().blobs(); };
  const uint64_t before = blob_bytes();
  const auto puts = bucket_.bytes_put.at(keys_in("blobs").front());
  EXPECT_TRUE(reclaim(3, 3s));
  EXPECT_EQ(blob_bytes(), before);
  EXPECT_EQ(bucket_.bytes_put.at(keys_in("blobs").front()), puts);
}

TEST_F(NoticeWithAStore, AFarmScalesToZeroPromptly) {
  EXPECT_TRUE(reclaim(4, 3s));
  expect_nothing_lost();
}

TEST_F(NoticeWithAStore, AFarmScalesToZeroPromptlyInMidFrame) {
  order();
  ASSERT_TRUE(
      run_until([&] { return job_.job() == orders_.back().job && job_.progress() > 0; }, 30s));
  EXPECT_TRUE(reclaim(4, 3s));
}

TEST_F(NoticeWithAStore, TheLastWorkersUseAllTheirNoticeWhileTheStoreHangs) {
  bucket_.hangs = true;
  size_t left_at_the_end = 0;
  timeline_.after(24s, [&] { left_at_the_end = farm_.remaining(Machine::Role::kWorker).size(); });
  reclaim(4);
  EXPECT_EQ(left_at_the_end, 4U);
}

// The parameter says for how long the outage has lasted when they are given notice.
class NoticeDuringAnOutage : public NoticeWithAStore,
                             public testing::WithParamInterface<Duration> {};

TEST_P(NoticeDuringAnOutage, TheLastWorkersPutBackWhatTheStoreComesBackWithout) {
  for (const auto role : {Machine::Role::kCoordinator, Machine::Role::kWorker}) {
    for (const Machine* machine : farm_.remaining(role)) bucket_.cut_off.insert(machine->name);
  }
  run_for(GetParam());
  lose("blobs");
  lose("images");
  timeline_.after(12s, [this] { bucket_.cut_off.clear(); });
  reclaim(4);
  expect_nothing_lost();
}

INSTANTIATE_TEST_SUITE_P(OutagesOfAnyAge, NoticeDuringAnOutage, testing::Values(0s, 3s, 15s, 2min));

}  // namespace
}  // namespace ferry::simulator
