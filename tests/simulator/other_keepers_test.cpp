// What etcd forgets comes back though every worker that had heard of it is gone.

#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

using Records = std::map<std::string, std::string>;

template <typename Base>
class Forgetful : public Base {
 protected:
  // A scene is pushed and a job is finished, of which etcd then keeps nothing.
  void work_after_a_snapshot() {
    snapshot_ = this->farm_.etcd.entries();
    ASSERT_TRUE(this->finishes(this->order(toy_scenes()[1]), 1min));
    this->run_for(3s);
  }
  void go_back_and_empty_the_workers() {
    for (Machine* machine : this->farm_.remaining(Machine::Role::kWorker)) {
      this->farm_.crash(*machine, Farm::Crash::kKill);
      machine->disk.replace_with({});
      this->farm_.start(*machine);
    }
    this->farm_.etcd.go_back_to(snapshot_);
  }
  // It judges the very first answer.
  bool knows_the_work() {
    const pb::FarmInfo farm = this->ask_about_the_farm();
    const auto has_the_name = [](const pb::SceneInfo& scene) {
      return std::ranges::count(scene.names(), toy_scenes()[1].name) > 0;
    };
    return std::ranges::any_of(farm.scenes(), has_the_name) &&
           std::ranges::count(farm.jobs(), this->orders_.back().job, &pb::JobInfo::job) == 1;
  }

  Records snapshot_;
};

using RunningCoordinators = Forgetful<CalmFarm>;

TEST_F(RunningCoordinators, ALeaderThatLeadsAgainHasWhatItAcknowledged) {
  for (Machine* machine : farm_.remaining(Machine::Role::kCoordinator)) {
    if (machine != &farm_.leader()) farm_.lose(*machine);
  }
  work_after_a_snapshot();
  go_back_and_empty_the_workers();
  EXPECT_TRUE(knows_the_work());
}

TEST_F(RunningCoordinators, SoHasOneThatIsNowAStandby) {
  work_after_a_snapshot();
  Machine& former = farm_.leader();
  former.running->process.pause();
  for (Machine* machine : farm_.remaining(Machine::Role::kCoordinator)) {
    if (machine != &former) restart(*machine);
  }
  go_back_and_empty_the_workers();
  ASSERT_TRUE(run_until([&] { return &farm_.leader() != &former; }, 30s));
  former.running->process.resume();
  EXPECT_TRUE(knows_the_work());
  EXPECT_NE(&farm_.leader(), &former);
}

TEST_F(RunningCoordinators, AStandbyHasWhatALeaderThatIsGoneAcknowledged) {
  work_after_a_snapshot();
  farm_.lose(farm_.leader());
  go_back_and_empty_the_workers();
  EXPECT_TRUE(knows_the_work());
}

class StoredRecords : public Forgetful<StoredFarm> {
 protected:
  void leave_only_the_store() {
    const std::vector<Machine*> all = farm_.remaining(Machine::Role::kCoordinator);
    for (Machine* machine : all) farm_.crash(*machine, Farm::Crash::kKill);
    run_for(1s);
    go_back_and_empty_the_workers();
    for (Machine* machine : all) farm_.start(*machine);
  }
};

TEST_F(StoredRecords, ComeBackWhenNoProcessAndNoDiskHasThem) {
  work_after_a_snapshot();
  leave_only_the_store();
  EXPECT_TRUE(knows_the_work());
  EXPECT_EQ(info(orders_.back().job).state(), pb::JobInfo::DONE);
  EXPECT_TRUE(finishes(order(toy_scenes()[1]), 1min));
}

TEST_F(StoredRecords, AFarmGoesOnWhileTheStoreHangsAndTakesThemBackLater) {
  work_after_a_snapshot();
  bucket_.hangs = true;
  leave_only_the_store();
  const Time began = timeline_.now();
  ask_about_the_farm();
  EXPECT_LT(timeline_.now() - began, 15s);
  run_for(5min);
  bucket_.hangs = false;
  run_for(1min);
  EXPECT_TRUE(knows_the_work());
  EXPECT_TRUE(has_all(bucket_, toy_scenes()[1].blobs));
  EXPECT_TRUE(has_image(bucket_, orders_.back()));
}

TEST_F(StoredRecords, ChangesOfAnOutageReachTheStoreAfterIt) {
  ASSERT_TRUE(finishes(order(), 30s));
  snapshot_ = farm_.etcd.entries();
  bucket_.is_down = true;
  change(worker(3), pb::WorkerChange::DRAIN);
  run_for(30s);
  bucket_.is_down = false;
  run_for(15s);
  leave_only_the_store();
  const pb::FarmInfo farm = ask_about_the_farm();
  EXPECT_EQ(std::ranges::count_if(farm.workers(), &pb::WorkerInfo::draining), 1);
}

TEST_F(StoredRecords, ADamagedObjectAndAStrangersFileStopNothing) {
  work_after_a_snapshot();
  const std::string key = keys_in("records").back();
  bucket_.put(key.substr(0, key.rfind('/')) + "/notes.txt", {});
  bucket_.put(key.substr(0, key.size() - 8) + "00000000", bucket_.objects().at(key));
  leave_only_the_store();
  EXPECT_TRUE(knows_the_work());
}

TEST_F(StoredRecords, TakeFewObjects) {
  for (int job = 0; job < 5; ++job) ASSERT_TRUE(finishes(order(), 30s));
  run_for(5s);
  ASSERT_LE(keys_in("records").size(), 9);
  const std::string key = keys_in("records").back();
  const size_t serial_at = key.find('-') + 1;
  for (int older = 0; older < 1100; ++older)
    bucket_.put(std::string(key)
                    .replace(serial_at, 16, fmt::format("{:016x}", 0))
                    .replace(key.size() - 4, 4, fmt::format("{:04x}", older)),
                {});
  restart_coordinators([] {});
  run_for(30s);
  EXPECT_LE(keys_in("records").size(), 1009);
  EXPECT_TRUE(bucket_.objects().contains(key));
}

}  // namespace
}  // namespace ferry::simulator
