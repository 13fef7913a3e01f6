#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

// The store fails over to a replica that has the latest probe, so nothing shows that it lags.
class LaggingReplica : public StoredFarm {
 protected:
  LaggingReplica() {
    run_for(30s);
    for (const std::string& key : keys_in("images")) bucket_.remove(key);
  }

  bool image_survives() {
    const Order& order = orders_[0];
    for (uint32_t tile = 0; tile < film_tiles(order.shot.window()).count(); ++tile) {
      if (!farm_.survives(Ledger::tile_state(order.job, tile, order.shot.samples))) return false;
    }
    return true;
  }
};

TEST_F(LaggingReplica, ADrainThatSpansAnElectionDoesNotRelyOnIt) {
  bucket_.service_time = 500ms;
  for (const size_t leaver : {0, 1}) change(worker(leaver), pb::WorkerChange::DRAIN);
  for (Machine* machine : farm_.remaining(Machine::Role::kCoordinator)) restart(*machine);
  ASSERT_TRUE(run_until([&] { return is_drained(worker(0)) && is_drained(worker(1)); }, 2min));
  for (int gone = 0; gone < 2; ++gone) farm_.lose(worker(0));
  EXPECT_TRUE(image_survives());
}

TEST_F(LaggingReplica, WorkersWithNoticeDoNotRelyOnIt) {
  for (const size_t leaver : {0, 1, 2}) {
    Machine& machine = worker(leaver);
    const auto go = [this, &machine] { timeline_.after({}, [&] { farm_.lose(machine); }); };
    machine.running->process.run([&machine, go] { machine.running->worker->hand_over(go); });
  }
  ASSERT_TRUE(run_until([&] { return farm_.remaining(Machine::Role::kWorker).size() == 1; }, 25s));
  EXPECT_TRUE(image_survives());
}

// The coordinators reach a copy of the store that has all the farm's data, and the workers do not.
class LeaderOnAFormerCopy : public StoredFarm {
 protected:
  LeaderOnAFormerCopy() {
    for (const auto& [key, bytes] : bucket_.objects()) farm_.moved_bucket.put(key, bytes);
    farm_.connect_to_store = [this](Machine& machine) {
      Bucket& reached = machine.role == Machine::Role::kCoordinator ? farm_.moved_bucket : bucket_;
      return std::make_unique<SimulatedObjectStore>(timeline_, reached, machine.running->process,
                                                    machine.name);
    };
    restart_coordinators([] {});
  }

  pb::ApiResponse back_up() {
    pb::ApiRequest request;
    request.mutable_change_backup()->set_backup("nightly");
    request.mutable_change_backup()->set_action(pb::BackupChange::MAKE);
    request.mutable_change_backup()->set_without_pause(true);
    return call(request);
  }
};

TEST_F(LeaderOnAFormerCopy, AcknowledgesNoBackupThatIsOnlyThere) {
  const bool is_acknowledged = back_up().status() == pb::ApiResponse::OK;
  EXPECT_TRUE(!is_acknowledged || !keys_in("backups").empty());
}

TEST_F(LeaderOnAFormerCopy, RefusesBackupsOnceItHasMissedTheWorkersPuts) {
  order(toy_scenes()[1]);
  run_for(1min);
  const pb::ApiResponse answer = back_up();
  EXPECT_EQ(answer.status(), pb::ApiResponse::REFUSED_FOR_NOW);
  EXPECT_THAT(answer.message(), ::testing::HasSubstr("former copy"));

  farm_.connect_to_store = nullptr;
  restart_coordinators([] {});
  EXPECT_EQ(back_up().message(), "");
  EXPECT_EQ(keys_in("backups").size(), 1);
}

}  // namespace
}  // namespace ferry::simulator
