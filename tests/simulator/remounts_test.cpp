// A node's mount changes to a former copy of the store while its process runs.

#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;

// Each call goes to whichever store is mounted when it is made.
struct Mount : ObjectStore {
  void put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) override {
    mounted().put(std::move(key), std::move(bytes),
                  [done, volume = is_astray() ? 2 : 1](Answer answer) {
                    answer.volume = volume;
                    done(std::move(answer));
                  });
  }
  void get(std::string key, std::optional<Range> range, Done done) override {
    mounted().get(std::move(key), range, std::move(done));
  }
  void list(std::string prefix, std::string after, Done done) override {
    mounted().list(std::move(prefix), std::move(after), std::move(done));
  }
  void remove(std::string key, Done done) override {
    mounted().remove(std::move(key), std::move(done));
  }
  ObjectStore& mounted() const { return is_astray() ? *former : *present; }

  std::function<bool()> is_astray;
  std::unique_ptr<ObjectStore> present;
  std::unique_ptr<ObjectStore> former;
};

class Remounts : public StoredFarm {
 protected:
  Remounts() {
    farm_.connect_to_store = [this](Machine& machine) {
      auto mount = std::make_unique<Mount>();
      Process& process = machine.running->process;
      mount->is_astray = [this, &machine] { return astray_.contains(&machine); };
      mount->present =
          std::make_unique<SimulatedObjectStore>(timeline_, bucket_, process, machine.name);
      mount->former =
          std::make_unique<SimulatedObjectStore>(timeline_, former_, process, machine.name);
      return mount;
    };
    restart_coordinators([&] {
      for (size_t index = 0; index < 4; ++index) restart(worker(index));
    });
  }

  void have_the_workers_believed() {
    ASSERT_TRUE(finishes(order(first_), 2min));
    copy_the_store();
  }
  void copy_the_store() {
    for (const auto& [key, bytes] : bucket_.objects()) former_.put(key, bytes);
  }
  void send_astray(Machine::Role role) {
    for (Machine* machine : farm_.remaining(role)) astray_.insert(machine);
  }
  // Returns why it was refused, or an empty string.
  std::string back_up(const std::string& name) {
    pb::ApiRequest request;
    request.mutable_change_backup()->set_backup(name);
    request.mutable_change_backup()->set_action(pb::BackupChange::MAKE);
    request.mutable_change_backup()->set_without_pause(true);
    return call(request, 1min).message();
  }

  const ToyScene first_ = bake_crates("first", 100, 2 * kKilobyte);
  const ToyScene second_ = bake_crates("second", 160, 2 * kKilobyte);
  Bucket& former_ = farm_.moved_bucket;
  std::set<const Machine*> astray_;
};

TEST_F(Remounts, APushIsNotAnsweredOnTheWordOfAWorkerThatWasBelieved) {
  have_the_workers_believed();
  astray_ = {&worker(0)};
  order(second_);
  ASSERT_TRUE(run_until([&] { return orders_.back().job != 0; }, 3min));
  EXPECT_TRUE(has_all(bucket_, second_.blobs));
}

TEST_F(Remounts, NorIfItIsRemountedInTheMiddleOfThePush) {
  have_the_workers_believed();
  bucket_.service_time = 20ms;
  const size_t before = keys_in("blobs").size();
  order(second_);
  ASSERT_TRUE(run_until([&] { return keys_in("blobs").size() > before + 20; }, 1min));
  astray_ = {&worker(0), &worker(1)};
  ASSERT_TRUE(run_until([&] { return orders_.back().job != 0; }, 3min));
  EXPECT_TRUE(has_all(bucket_, second_.blobs));
}

TEST_F(Remounts, NorIfItIsAstrayForOnlyAMoment) {
  have_the_workers_believed();
  bucket_.service_time = 20ms;
  const size_t before = keys_in("blobs").size();
  order(second_);
  ASSERT_TRUE(run_until([&] { return keys_in("blobs").size() > before + 20; }, 1min));
  const size_t in_the_copy = former_.objects().size();
  send_astray(Machine::Role::kWorker);
  ASSERT_TRUE(run_until([&] { return former_.objects().size() > in_the_copy; }, 1min));
  astray_.clear();
  ASSERT_TRUE(run_until([&] { return orders_.back().job != 0; }, 3min));
  EXPECT_TRUE(has_all(bucket_, second_.blobs));
}

TEST_F(Remounts, AJobIsNotDoneOnTheirWord) {
  have_the_workers_believed();
  astray_ = {&worker(0), &worker(1), &worker(2)};
  ASSERT_TRUE(finishes(order(first_), 3min));
  EXPECT_TRUE(has_image(bucket_, orders_.back()));
}

TEST_F(Remounts, OneWorkerOfManyThatSeesTheTrueStoreStopsEveryBackup) {
  for (int added = 0; added < 12; ++added) farm_.start(farm_.add(Machine::Role::kWorker));
  copy_the_store();
  run_for(30s);
  send_astray(Machine::Role::kCoordinator);
  send_astray(Machine::Role::kWorker);
  astray_.erase(&worker(7));
  run_for(30s);
  for (const char* name : {"monday", "tuesday", "wednesday"})
    EXPECT_THAT(back_up(name), HasSubstr(worker(7).name + " cannot find it"));
  astray_.clear();
  run_for(30s);
  EXPECT_EQ(back_up("thursday"), "");
  EXPECT_EQ(keys_in("backups").size(), 1);
}

TEST_F(Remounts, AWorkerWhoseStoreHasOnlyFallenBehindStopsNone) {
  copy_the_store();
  astray_ = {&worker(0)};
  run_for(30s);
  for (const char* name : {"monday", "tuesday", "wednesday"}) EXPECT_EQ(back_up(name), "");
}

}  // namespace
}  // namespace ferry::simulator
