// No backup is acknowledged until a node other than the leader has read it.

#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

class BackupReaders : public StoredFarm {
 protected:
  BackupReaders() {
    for (const auto& [key, bytes] : bucket_.objects()) former_.put(key, bytes);
    farm_.connect_to_store = [this](Machine& machine) {
      Bucket& reached = on_the_former_.contains(machine.name) ? former_ : bucket_;
      return std::make_unique<SimulatedObjectStore>(timeline_, reached, machine.running->process,
                                                    machine.name);
    };
  }

  void give_the_former_copy(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) {
      on_the_former_.insert(machine->name);
      restart(*machine);
    }
    run_for(10s);
  }
  pb::ApiResponse ask_for_the_backup(Duration patience) {
    pb::ApiRequest request;
    request.mutable_change_backup()->set_backup("nightly");
    request.mutable_change_backup()->set_action(pb::BackupChange::MAKE);
    request.mutable_change_backup()->set_without_pause(true);
    return call(request, patience);
  }
  // Returns why it was refused, or an empty string.
  std::string back_up() { return ask_for_the_backup(1min).message(); }
  size_t backups_in(const Bucket& bucket) {
    return std::ranges::count_if(
        bucket.objects(), [](const auto& object) { return object.first.starts_with("backups/"); });
  }
  std::vector<Machine*> coordinators() { return farm_.remaining(Machine::Role::kCoordinator); }

  Bucket& former_ = farm_.moved_bucket;
  std::set<std::string> on_the_former_;
};

TEST_F(BackupReaders, OneWorkerThatSharesTheLeadersFormerCopyIsOutvoted) {
  give_the_former_copy({&worker(0)});
  give_the_former_copy(coordinators());
  EXPECT_THAT(back_up(), HasSubstr("former copy"));
  EXPECT_EQ(backups_in(former_), 0);
}

TEST_F(BackupReaders, AStandbyStopsALeaderThatSharesItsFormerCopyWithEveryWorkerThatIsUp) {
  ASSERT_GT(coordinators().size(), 1);
  Machine* const wrong = coordinators()[0];
  give_the_former_copy({&worker(0), wrong});
  while (&farm_.leader() != wrong) {
    restart(farm_.leader());
    run_for(10s);
  }
  for (size_t index = 1; index < 4; ++index) farm_.crash(worker(index), Farm::Crash::kKill);
  run_for(5s);
  EXPECT_THAT(back_up(), HasSubstr("former copy"));
  EXPECT_EQ(backups_in(former_), 0);
}

TEST_F(BackupReaders, OneWorkerStopsALoneLeaderThatSharesItsFormerCopyWithAllTheOthers) {
  while (coordinators().size() > 1) farm_.lose(*coordinators()[1]);
  give_the_former_copy({&worker(0), &worker(1), &worker(2), coordinators()[0]});
  EXPECT_THAT(back_up(), HasSubstr("former copy"));
  EXPECT_EQ(backups_in(former_), 0);
}

TEST_F(BackupReaders, OneWorkerOnAFormerCopyAndOneThatIsCutOffStopNoBackup) {
  give_the_former_copy({&worker(0)});
  bucket_.cut_off = {worker(1).name};
  EXPECT_EQ(back_up(), "");
  EXPECT_EQ(backups_in(bucket_), 1);
}

TEST_F(BackupReaders, ABackupThatNoWorkerCanReadIsRefusedAndDiscarded) {
  for (size_t index = 0; index < 4; ++index) bucket_.cut_off.insert(worker(index).name);
  EXPECT_THAT(back_up(), HasSubstr("another node must read it"));
  EXPECT_THAT(keys_in("backups"), IsEmpty());
  EXPECT_THAT(keys_in("pins"), IsEmpty());
}

TEST_F(BackupReaders, ABackupThatAnEarlierLeaderPutIsReadToo) {
  give_the_former_copy(coordinators());
  for (const Time end = timeline_.now() + 30s; backups_in(former_) == 0; run_for(10ms)) {
    ASSERT_LT(timeline_.now(), end);
    ASSERT_EQ(ask_for_the_backup({}).status(), pb::ApiResponse::UNAVAILABLE);
  }
  restart_coordinators([] {});
  EXPECT_THAT(back_up(), HasSubstr("former copy"));
}

TEST_F(BackupReaders, ABackupThatIsDamagedIsNotAcknowledgedAgain) {
  ASSERT_EQ(back_up(), "");
  ASSERT_EQ(back_up(), "");
  const std::string key = keys_in("backups").at(0);
  Bytes bytes = bucket_.objects().at(key);
  bytes[bytes.size() / 2] ^= 1;
  bucket_.put(key, bytes);
  EXPECT_THAT(back_up(), HasSubstr("wrong bytes"));
}

TEST_F(BackupReaders, AStandbyReadsTheBackupOfAFarmWithNoWorkers) {
  scale_to(0);
  EXPECT_EQ(back_up(), "");
  EXPECT_EQ(backups_in(bucket_), 1);
}

TEST_F(BackupReaders, ALoneCoordinatorOnAFormerCopyAcknowledgesNone) {
  give_the_former_copy({coordinators()[0]});
  scale_to(0);
  while (coordinators().size() > 1) farm_.lose(*coordinators()[1]);
  EXPECT_THAT(back_up(), HasSubstr("no worker is up, and no other coordinator"));
}

}  // namespace
}  // namespace ferry::simulator
