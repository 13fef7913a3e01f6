#include <gmock/gmock.h>

#include "coordinator/blobs/recorded_shots.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;

// The scene is pushed again whenever it is lost, but no shot is ever submitted twice.
class LostShots : public CalmFarm {
 protected:
  // Finishes frames until one has a sky of its own, or has none.
  Order& finish_one(bool with_a_sky) {
    do {
      EXPECT_TRUE(finishes(order(), 25s));
    } while ((orders_.back().files.all().size() > 1) != with_a_sky);
    return orders_.back();
  }
  // The last frame again, with samples enough to last.
  uint32_t refine(uint32_t samples = kMaxSamples) {
    pb::ApiRequest request;
    request.mutable_submit()->set_request_key("more");
    request.mutable_submit()->set_refines(orders_.back().job);
    request.mutable_submit()->set_samples(samples);
    return ask(request).job().job();
  }
  pb::JobInfo info(uint32_t job) {
    pb::ApiRequest request;
    request.mutable_job()->set_job(job);
    return ask(request).job();
  }
  pb::JobInfo listed(uint32_t job) {
    const pb::FarmInfo farm = ask_about_the_farm();
    return *std::ranges::find(farm.jobs(), job, &pb::JobInfo::job);
  }
  void pause(uint32_t job) {
    pb::ApiRequest request;
    request.mutable_change()->set_job(job);
    request.mutable_change()->set_paused(true);
    ask(request);
    run_for(2s);
  }
  // Returns the old workers, which are down with their disks.
  std::vector<Machine*> replace_every_worker() {
    const std::vector<Machine*> old = farm_.remaining(Machine::Role::kWorker);
    for (Machine* machine : old) farm_.crash(*machine, Farm::Crash::kPowerLoss);
    for (size_t i = 0; i < old.size(); ++i) farm_.start(farm_.add(Machine::Role::kWorker));
    run_for(10s);
    return old;
  }
  void push_again(const Order& first) {
    std::string key = first.key + "/another";
    Random random(orders_.size());
    ASSERT_TRUE(finishes(place(orders_.emplace_back(key, first.scene, 2, 2, random)), 60s));
  }
  static BlobId sky_of(const Order& order) {
    const auto other = [&](const auto& file) {
      return file.first != BlobId::of(bytes_of(order.json));
    };
    return std::ranges::find_if(order.files.all(), other)->first;
  }
  std::vector<std::string> recorded_keys() const {
    std::vector<std::string> keys;
    for (const auto& entry : farm_.etcd.entries()) {
      if (entry.first.find(RecordedShots::kPrefix) != std::string::npos)
        keys.push_back(entry.first);
    }
    return keys;
  }
};

TEST_F(LostShots, AFinishedImageIsTracedAgainFromEtcdAfterEveryDiskAndCoordinatorHasGone) {
  const Order& first = finish_one(false);
  restart_coordinators([&] { replace_every_worker(); });
  run_for(30s);
  EXPECT_THAT(listed(first.job).reason(), HasSubstr("pushed again"));
  push_again(first);
  EXPECT_TRUE(run_until([&] { return info(first.job).lost_tiles().empty(); }, 60s));
  EXPECT_EQ(info(first.job).unfetchable(), "");
}

TEST_F(LostShots, AShotThatEtcdLacksIsRecordedFromAWorkerAndAHalfWrittenOneIsErased) {
  finish_one(false);
  pause(refine());
  const std::string key = "/ferry/data/shots/" + BlobId::of(bytes_of(orders_.back().json)).hex();
  restart_coordinators([&] {
    for (const std::string& recorded : recorded_keys())
      farm_.etcd.apply({.writes = {{recorded, std::nullopt}}}, "test");
    const std::string unowned = "/ferry/data/shots/" + std::string(32, '1') + "/last";
    farm_.etcd.apply({.writes = {{key + "/000", "half"}, {unowned, "whole"}}}, "test");
  });
  EXPECT_THAT(recorded_keys(), ::testing::ElementsAre(key + "/last"));
}

constexpr Duration kTimeToTurnUp = 45s;  // As docs/protocol.md says.

TEST_F(LostShots, JobsWaitForTheWorkersThatHadTheirSkyAndFailOnceThoseAreForgotten) {
  const Order& first = finish_one(true);
  const uint32_t unfinished = refine();
  pause(unfinished);
  const std::vector<Machine*> old = replace_every_worker();
  run_for(1h);
  EXPECT_EQ(listed(unfinished).state(), pb::JobInfo::PAUSED);
  EXPECT_EQ(listed(first.job).unfetchable(), "");
  EXPECT_THAT(listed(first.job).reason(), HasSubstr("back or forgotten"));

  for (const Machine* machine : old) forget(*machine);
  run_for(kTimeToTurnUp - 5s);
  EXPECT_EQ(listed(unfinished).state(), pb::JobInfo::PAUSED);
  run_for(15s);
  EXPECT_EQ(listed(unfinished).state(), pb::JobInfo::FAILED);
  EXPECT_THAT(listed(unfinished).reason(), HasSubstr(sky_of(first).hex()));
  EXPECT_THAT(listed(first.job).unfetchable(), HasSubstr(sky_of(first).hex()));
  EXPECT_EQ(info(first.job).reason(), listed(first.job).unfetchable());

  // A worker that was given up too soon still has its part.
  for (Machine* machine : old) farm_.start(*machine);
  run_for(30s);
  EXPECT_EQ(listed(first.job).reason(), "");
}

TEST_F(LostShots, AJobWhoseSkyIsOnNoDiskDoesNotWaitForAnyOtherWorker) {
  const Order& first = finish_one(true);
  const uint32_t unfinished = refine();
  pause(unfinished);
  Machine& bystander = farm_.add(Machine::Role::kWorker);
  farm_.start(bystander);
  run_for(10s);
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) {
    farm_.crash(*machine, Farm::Crash::kKill);
    SimulatedDisk::Files files = machine->disk.files();
    files.erase("blobs/" + sky_of(first).hex());
    machine->disk.replace_with(files);
    if (machine != &bystander) farm_.start(*machine);
  }
  run_for(kTimeToTurnUp - 5s);
  EXPECT_EQ(listed(unfinished).state(), pb::JobInfo::PAUSED);
  run_for(20s);
  EXPECT_EQ(listed(unfinished).state(), pb::JobInfo::FAILED);
  EXPECT_EQ(listed(first.job).reason(), "") << "it still has its tiles";
}

TEST_F(LostShots, WorkersSaveTheSkyThatTheyAreTracingWithWhenBothItsHoldersGo) {
  const Order& first = finish_one(true);
  refine();
  run_for(3s);
  const Ledger::Item sky = Ledger::blob(sky_of(first));
  const std::vector<std::string> holders = farm_.holders(sky);
  ASSERT_EQ(holders.size(), 2);
  for (Machine& machine : farm_.machines()) {
    if (std::ranges::count(holders, machine.name) > 0) farm_.lose(machine);
  }
  ASSERT_FALSE(farm_.survives(sky));
  run_for(10s);
  EXPECT_EQ(farm_.holders(sky).size(), 2);
}

}  // namespace
}  // namespace ferry::simulator
