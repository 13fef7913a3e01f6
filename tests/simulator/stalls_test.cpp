#include <gmock/gmock.h>

#include "protocol/memory_budget.h"
#include "simulator/calm_farm.h"
#include "store/byte_stream.h"
#include "support/known_bug.h"
#include "worker/trace/bundle_tracer.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;

// Loses every ray, in a way that is worth retrying.
class LosingTracer final : public Tracer {
 public:
  explicit LosingTracer(const LoadedJob& job) : job_(job) {}

  uint32_t job() const override { return job_number(job_.id); }
  bool serves(const LoadedJob& job) const override { return job.frame == job_.frame; }
  uint64_t memory() const override { return 0; }
  CastMeter& meter() override { return meter_; }
  TraceOutput trace(std::span<const Bundle> bundles, const Routes&, const HeldTexels*) override {
    return lose_turn(bundles, Failure("a region cannot be read"));
  }

 private:
  const LoadedJob job_;
  CastMeter meter_;
};

class Stalls : public CalmFarm {
 protected:
  void lose_rays_on(Machine& machine) {
    machine.make_tracer = [](const LoadedJob& job, uint16_t) {
      return std::make_shared<LosingTracer>(job);
    };
    restart(machine);
    run_for(3s);
  }
};

TEST_F(Stalls, AForgottenWorkerThatComesBackUnderAnotherNumberStartsAfresh) {
  ASSERT_TRUE(finishes(order(), 25s));
  worker(0).running->process.pause();
  run_for(5s);
  forget(worker(0));
  farm_.start(farm_.add(Machine::Role::kWorker));
  run_for(3s);
  worker(0).running->process.resume();
  run_for(5s);
  EXPECT_EQ(sightings_[Sighting::kNewIdentity], 1);
  EXPECT_TRUE(finishes(order(), 25s));
}

TEST_F(Stalls, LostRegionsAreBackAsSoonAsAForgottenHolderIsThoughCopiesAreSlow) {
  static const ToyScene crates = bake_crates("crates", 8000, 16 * kKilobyte);
  ASSERT_TRUE(finishes(order(crates), 60s));
  for (size_t index = 0; index < 3; ++index) farm_.crash(worker(index), Farm::Crash::kKill);
  run_for(5s);
  for (size_t index = 0; index < 3; ++index) forget(worker(index));
  Machine& newcomer = farm_.add(Machine::Role::kWorker);
  farm_.start(newcomer);
  run_for(15s);
  ASSERT_GT(ask_about_the_farm().scenes(0).lost_regions(), 0);

  for (Machine* stand_in : {&worker(3), &newcomer}) stand_in->disk.latency.set_delay(3s);
  for (size_t index = 0; index < 2; ++index) farm_.start(worker(index));
  run_for(5s);
  EXPECT_EQ(ask_about_the_farm().scenes(0).lost_regions(), 0);
}

TEST_F(Stalls, WorkersThatOutliveTheirFarmJoinTheNextOne) {
  for (int term = 0; term < 3; ++term) restart_coordinators([] {});
  ASSERT_TRUE(finishes(order(), 25s));
  restart_coordinators([&] { farm_.etcd = {}; });
  EXPECT_EQ(sightings_[Sighting::kNewIdentity], 4);
  EXPECT_TRUE(finishes(order(), 25s));
}

TEST_F(Stalls, ALeaderWhoseEtcdWentBackInTimeUsesNoTermAgain) {
  for (const int lost_terms : {1, 20}) {
    const MetadataCluster backup = farm_.etcd;
    for (int term = 0; term < lost_terms; ++term) restart_coordinators([] {});
    for (int job = 0; job < 3; ++job) ASSERT_TRUE(finishes(order(), 25s));
    restart_coordinators([&] { farm_.etcd = backup; });
    EXPECT_TRUE(finishes(order(), 25s));
  }
  EXPECT_EQ(sightings_[Sighting::kNewIdentity], 0);
}

TEST_F(Stalls, ALeaderWhoseEtcdWentBackInTimeWaitsForWorkersThatItDoesNotKnow) {
  const std::map<std::string, std::string> backup = farm_.etcd.entries();
  Machine& newcomer = farm_.add(Machine::Role::kWorker);
  farm_.start(newcomer);
  ASSERT_TRUE(finishes(order(), 25s));
  run_for(5s);
  const std::vector<Machine*> all = farm_.remaining(Machine::Role::kCoordinator);
  for (Machine* machine : all) farm_.crash(*machine, Farm::Crash::kKill);
  newcomer.running->process.pause();
  farm_.etcd.go_back_to(backup);
  farm_.start(farm_.leader());
  timeline_.after(2s, [&] { newcomer.running->process.resume(); });
  std::optional<pb::FarmInfo> first;
  pb::ApiRequest request;
  request.mutable_farm();
  ASSERT_TRUE(run_until(
      [&] {
        operator_.ask(nullptr, request, [&](const Exchange& exchange) {
          if (exchange.is_ok() && !first) first = exchange.response.farm();
        });
        return first.has_value();
      },
      30s));
  EXPECT_EQ(first->workers_size(), 5);
}

// etcd is to go back to before any count of a running job was recorded.
class ForgottenCounts : public Stalls {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < 4; ++index) worker(index).hardware.compute_time = 500ms;
    order();
    ASSERT_GE(orders_.back().shot.samples, 8) << "only a frame of several passes has counts early";
    ASSERT_TRUE(run_until([&] { return job_.state() == pb::JobInfo::RUNNING; }, 25s));
    backup_ = farm_.etcd.entries();
    ASSERT_TRUE(run_until([&] { return job_.least_samples() > 0; }, 60s));
    ASSERT_EQ(job_.state(), pb::JobInfo::RUNNING);
  }

  // Returns the job before and after, if any of its counts fell.
  std::string fall_if_a_keeper_is_lost(bool are_disks_full) {
    pb::ApiRequest request;
    request.mutable_job()->set_job(job_.job());
    const pb::JobInfo before = ask(request).job();
    farm_.etcd.go_back_to(backup_);
    farm_.lose(worker(0));
    for (size_t index = 0; index < 3; ++index) worker(index).disk.set_full(are_disks_full);
    const pb::JobInfo after = ask(request).job();
    if (std::ranges::equal(before.counts(), after.counts(), std::less_equal())) return {};
    return before.ShortDebugString() + " and then " + after.ShortDebugString();
  }

  std::map<std::string, std::string> backup_;
};

TEST_F(ForgottenCounts, DoNotFallIfAKeeperIsLost) {
  EXPECT_EQ(fall_if_a_keeper_is_lost(false), "");
}

TEST_F(ForgottenCounts, NorIfNoWorkerCanTakeItsPlaceAndAChangeIsForgottenToo) {
  pb::ApiRequest request;
  request.mutable_change()->set_job(job_.job());
  request.mutable_change()->set_priority(job_.priority() + 1);
  ask(request);
  EXPECT_EQ(fall_if_a_keeper_is_lost(true), "");
  for (size_t index = 0; index < 3; ++index) worker(index).disk.set_full(false);
  EXPECT_TRUE(finishes(artists_.back(), 5min));
}

TEST_F(ForgottenCounts, NorIfNoWorkerCanTakeItsPlaceAndNothingElseIsForgotten) {
  const std::string fall = fall_if_a_keeper_is_lost(true);
  testing::known_bug("count-falls-beside-a-lost-keeper", fall.empty(), fall);
}

// Three of the four workers keep the copies of the farm's records.
class Keepers : public Stalls {
 protected:
  Keepers() {
    EXPECT_TRUE(finishes(order(), 25s));
    run_for(3s);
    for (size_t index = 0; index < 4; ++index) {
      const auto is_a_copy = [](const auto& file) { return file.first.starts_with("records/"); };
      if (std::ranges::any_of(worker(index).disk.files(), is_a_copy))
        keepers_.push_back(&worker(index));
    }
    EXPECT_EQ(keepers_.size(), 3);
  }

  void lose_disk(Machine& machine) {
    farm_.crash(machine, Farm::Crash::kKill);
    machine.disk.replace_with({});
  }
  void expect_the_job_to_be_taken_back() {
    restart_coordinators([&] { farm_.etcd.go_back_to(backup_); });
    run_for(10s);
    EXPECT_EQ(ask_about_the_farm().jobs_size(), 1);
  }

  const std::map<std::string, std::string> backup_ = farm_.etcd.entries();
  std::vector<Machine*> keepers_;
};

TEST_F(Keepers, HandOverTheirCopiesWhenTheyAreDrained) {
  farm_.start(farm_.add(Machine::Role::kWorker));
  run_for(3s);
  for (Machine* keeper : keepers_) change(*keeper, pb::WorkerChange::DRAIN);
  const auto count_drained = [&] {
    return std::ranges::count(ask_about_the_farm().workers(), true, &pb::WorkerInfo::drained);
  };
  ASSERT_TRUE(run_until([&] { return count_drained() == 3; }, 60s));
  for (Machine* keeper : keepers_) lose_disk(*keeper);
  for (Machine* keeper : keepers_) farm_.start(*keeper);
  expect_the_job_to_be_taken_back();
}

TEST_F(Keepers, GetTheirCopiesBackWhenTheyLoseTheirDisksInTurn) {
  for (Machine* keeper : keepers_) {
    lose_disk(*keeper);
    farm_.start(*keeper);
    run_for(20s);
  }
  expect_the_job_to_be_taken_back();
}

TEST_F(Stalls, CopiesThatAreDamagedAreAskedForOnce) {
  const std::map<std::string, std::string> backup = farm_.etcd.entries();
  ASSERT_TRUE(finishes(order(), 25s));
  restart_coordinators([&] {
    farm_.etcd.go_back_to(backup);
    for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) {
      for (const Disk::Entry& file : machine->disk.list("records"))
        machine->disk.write_at("records/" + file.name, 0, Bytes(8));
    }
  });
  const auto term = [&] { return farm_.etcd.entries().at("/ferry/leader").substr(0, 16); };
  const std::string settled = term();
  run_for(20s);
  EXPECT_EQ(term(), settled);
}

TEST_F(Stalls, ASceneMayBePlacedOnAWorkerWhoseRecordIsMissing) {
  ASSERT_TRUE(finishes(order(toy_scenes().back()), 120s));
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker))
    farm_.crash(*machine, Farm::Crash::kKill);
  restart_coordinators([&] {
    std::map<std::string, std::string> entries = farm_.etcd.entries();
    std::erase_if(
        entries, [](const auto& entry) { return entry.first.starts_with("/ferry/data/workers/"); });
    farm_.etcd.go_back_to(entries);
  });
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) farm_.start(*machine);
  EXPECT_TRUE(finishes(order(toy_scenes().back()), 120s));
}

TEST_F(Stalls, AWorkerThatLosesEveryRayIsRelievedOfItsWork) {
  lose_rays_on(worker(1));
  EXPECT_TRUE(finishes(order(), 120s));
}

TEST_F(Stalls, AWorkerInACrashLoopCostsLittleMoreThanOneThatStaysDown) {
  ASSERT_TRUE(finishes(order(toy_scenes().back()), 120s));
  const Order& frame = orders_.back();
  for (size_t index = 0; index < 4; ++index) worker(index).hardware.compute_time = 300ms;
  const auto time_a_frame = [&] {
    const Time began = timeline_.now();
    const std::string key = fmt::format("ann/{}", orders_.size());
    EXPECT_TRUE(finishes(place(orders_.emplace_back(key, frame)), 1h));
    return timeline_.now() - began;
  };
  Machine& victim = worker(0);
  farm_.crash(victim, Farm::Crash::kKill);
  run_for(5s);
  const Duration without_it = time_a_frame();

  std::function<void()> live = [&] {
    farm_.start(victim);
    timeline_.after(1s, [&] { farm_.crash(victim, Farm::Crash::kKill); });
    timeline_.after(3s, live);
  };
  live();
  run_for(10s);
  EXPECT_LT(time_a_frame(), 2 * without_it);
}

TEST_F(Stalls, ANewcomerLoadsNoSceneWhoseIndexFitsItOnlyAsABlob) {
  static const ToyScene crates = bake_crates("crates", 2000, 2 * kKilobyte);
  const SceneIndex& index = *crates.index;
  Machine& small = farm_.add(Machine::Role::kWorker);
  small.memory = kKilobyte;
  while (MemoryBudget(small.memory, 1).scene <= index.blob().size()) small.memory += kKilobyte;
  ASSERT_LT(MemoryBudget(small.memory, 1).scene, bytes_when_empty(index));
  bool has_traced = false;
  small.make_tracer = [&](const LoadedJob& job, uint16_t self) {
    has_traced = true;
    return std::make_shared<BundleTracer>(job, self);
  };
  for (size_t i = 0; i < 4; ++i) lose_rays_on(worker(i));  // So that the job lasts.
  order(crates);
  ASSERT_TRUE(run_until([&] { return job_.state() == pb::JobInfo::RUNNING; }, 120s));
  farm_.start(small);
  run_for(40s);
  EXPECT_FALSE(has_traced);
}

TEST_F(Stalls, AJobWhoseRaysAreAlwaysLostSaysWhy) {
  for (size_t index = 0; index < 4; ++index) lose_rays_on(worker(index));
  const Artist& artist = order();
  ASSERT_TRUE(run_until([&] { return job_.stalled(); }, 60s));
  EXPECT_THAT(job_.reason(), HasSubstr("a region cannot be read"));
  for (size_t index = 0; index < 4; ++index) {
    worker(index).make_tracer = nullptr;
    restart(worker(index));
  }
  EXPECT_TRUE(finishes(artist, 25s));
}

TEST_F(Stalls, ALinkThatDropsLargePacketsCountsAsCut) {
  ASSERT_TRUE(finishes(order(), 25s));
  farm_.network.narrow_links[{worker(1).name, worker(2).name}] = 200;
  EXPECT_TRUE(finishes(order(), 120s));
  EXPECT_GT(sightings_[Sighting::kQuarantine], 0U);
}

// Before a job is done, one worker is taken out of service, and the others lose their disks.
class LastCopies : public Stalls {
 protected:
  void SetUp() override {
    farm_.lose(worker(3));
    farm_.lose(worker(2));
    run_for(5s);
    // Its one region takes more than one chunk.
    static const ToyScene crates = bake_crates("crates", 7000, 8 * kMegabyte);
    ASSERT_GT(crates.index->regions()[0].bytes, kBlobChunkBytes);
    artist_ = &order(crates);
    ASSERT_TRUE(run_until([&] { return job_.job() != 0; }, 25s));
    ASSERT_LT(job_.state(), pb::JobInfo::DONE);
  }

  void lose_disk_of(Machine& machine) {
    farm_.crash(machine, Farm::Crash::kKill);
    machine.disk.replace_with({});
  }

  // The leader takes one end out, and which must not matter.
  void expect_to_finish_across_a_broken_link(Machine& holder, Machine& emptied) {
    lose_disk_of(emptied);
    const Network::Hosts one = {holder.name};
    const Network::Hosts other = {emptied.name};
    farm_.network.cuts = {{0, {one, other}}, {1, {other, one}}};
    farm_.start(emptied);
    run_for(20s);
    farm_.start(farm_.add(Machine::Role::kWorker));
    EXPECT_TRUE(finishes(*artist_, 120s));
    EXPECT_GT(sightings_[Sighting::kQuarantine], 0U);
  }

  Artist* artist_ = nullptr;
};

TEST_F(LastCopies, AreTakenFromAWorkerThatOnlyTheLeaderCanReach) {
  lose_disk_of(worker(1));
  for (int more = 0; more < 2; ++more) farm_.add(Machine::Role::kWorker);
  const Network::Hosts self = {worker(0).name};
  const Network::Hosts others = {worker(1).name, worker(2).name, worker(3).name};
  farm_.network.cuts = {{0, {self, others}}, {1, {others, self}}};
  for (size_t index = 1; index < 4; ++index) farm_.start(worker(index));
  EXPECT_TRUE(finishes(*artist_, 120s));
  EXPECT_GT(sightings_[Sighting::kQuarantine], 0U);
}

TEST_F(LastCopies, AreTakenFromOneEndOfABrokenLink) {
  expect_to_finish_across_a_broken_link(worker(0), worker(1));
}

TEST_F(LastCopies, AreTakenFromTheOtherEndOfABrokenLink) {
  expect_to_finish_across_a_broken_link(worker(1), worker(0));
}

TEST_F(LastCopies, AreTakenByANewLeaderFromAWorkerWhoseDiskHangsOnOneRead) {
  lose_disk_of(worker(1));
  DiskLatency& latency = worker(0).disk.latency;
  latency.hang(DiskLatency::Hang::kOneRead);
  restart_coordinators(
      [&] { ASSERT_TRUE(run_until([&] { return latency.hung_for() > 1min; }, 5min)); });
  farm_.start(worker(1));
  EXPECT_TRUE(finishes(*artist_, 120s));
}

TEST_F(Stalls, AJobEndsThoughNoTwoWorkersCanReachEachOther) {
  const Artist& artist = order();
  ASSERT_TRUE(run_until([&] { return job_.state() == pb::JobInfo::RUNNING; }, 25s));
  for (size_t index = 0; index < 4; ++index) {
    Network::Cut& cut = farm_.network.cuts[index] = {{worker(index).name}, {}};
    for (size_t other = 1; other < 4; ++other) cut.to.insert(worker((index + other) % 4).name);
  }
  EXPECT_TRUE(finishes(artist, 300s));
}

bool has_call_for_pages(ByteView batch, const Address& caller) {
  const google::protobuf::LogSilencer quiet;
  for (; batch.size() > sizeof(uint32_t); batch = batch.subspan(1)) {
    ByteReader reader(batch);
    const auto length = reader.get<uint32_t>();
    const ByteView rest = reader.rest();
    if (length > rest.size()) continue;
    pb::Envelope letter;
    if (letter.ParseFromArray(rest.data(), static_cast<int>(length)) && letter.from() == caller &&
        letter.request().has_read_pages())
      return true;
  }
  return false;
}

TEST_F(Stalls, AWorkerThatWasCutOffDoesNotWaitOutTheBackoffOfItsCallsForPages) {
  // The cut comes between the first call for pages and its answer.
  farm_.network.meddler = [&](Bytes& message) {
    for (const Machine* caller : farm_.remaining(Machine::Role::kWorker)) {
      if (!farm_.network.cuts.empty() || !has_call_for_pages(message, caller->name)) continue;
      Network::Cut& cut = farm_.network.cuts[0] = {{}, {caller->name}};
      for (const Machine& machine : farm_.machines()) cut.from.insert(machine.name);
      cut.from.erase(caller->name);
    }
  };
  Random random(4);  // A frame of middling size, since the largest take over 5 s on a sound farm.
  place(orders_.emplace_back("ann/0", toy_scenes().front(), 12, 8, random));
  ASSERT_TRUE(run_until([&] { return !farm_.network.cuts.empty(); }, 25s));
  farm_.network.meddler = nullptr;
  run_for(37s);
  farm_.network.cuts.clear();
  run_for(2s);
  const auto time_the_frame = [&](const std::string& key) {
    const Artist& artist = place(orders_.emplace_back(key, orders_.front()));
    EXPECT_TRUE(run_until([&] { return artist.is_acknowledged(); }, 2s)) << artist.describe();
    const Time began = timeline_.now();
    while (job_.state() != pb::JobInfo::DONE && !HasFailure()) {
      const auto has_advanced = [&, before = job_.progress()] {
        return job_.progress() > before || job_.state() == pb::JobInfo::DONE;
      };
      EXPECT_TRUE(run_until(has_advanced, 2s)) << "it stands still at " << job_.progress();
    }
    EXPECT_TRUE(finishes(artist, 2s));
    return seconds(timeline_.now() - began);
  };
  const Time submitted = timeline_.now();
  const double after_the_cut = time_the_frame("ann/again");
  EXPECT_LT(timeline_.now() - submitted, 5s);
  run_for(1min);
  EXPECT_LT(after_the_cut, time_the_frame("ann/later") + 2);
}

TEST_F(Stalls, NoUploadTimesOutAfterTheGatewaysHaveLostPower) {
  ASSERT_TRUE(finishes(order(), 25s));
  const std::vector<Machine*> all = farm_.remaining(Machine::Role::kCoordinator);
  for (Machine* machine : all) farm_.crash(*machine, Farm::Crash::kPowerLoss);
  run_for(1s);
  for (Machine* machine : all) farm_.start(*machine);
  run_for(15s);
  failed_uploads_ = 0;
  const Artist& artist = order(toy_scenes().back());
  // A sound push takes 3 to 6 s, by the simulator's luck, and one lost reply costs a whole timeout.
  EXPECT_TRUE(run_until([&] { return artist.is_acknowledged(); }, kSlowCallTimeout));
  EXPECT_EQ(failed_uploads_, 0);
  EXPECT_LT(longest_upload_, 3s);
}

TEST_F(Stalls, AWorkerThatGetsOnlySmallPlansIsDown) {
  ASSERT_TRUE(finishes(order(), 25s));
  for (const Machine* leader : farm_.remaining(Machine::Role::kCoordinator))
    farm_.network.narrow_links[{leader->name, worker(1).name}] = 200;
  for (int job = 0; job < 5; ++job) EXPECT_TRUE(finishes(order(), 25s));
}

TEST_F(Stalls, APushGoesRoundAWorkerThatNoCoordinatorCanSendLargePackets) {
  ASSERT_TRUE(finishes(order(), 25s));
  for (const Machine* machine : farm_.remaining(Machine::Role::kCoordinator)) {
    for (const Address& sender : {machine->name, machine->name + ":gateway"})
      farm_.network.narrow_links[{sender, worker(1).name}] = 8000;
  }
  for (const ToyScene& scene : toy_scenes()) EXPECT_TRUE(finishes(order(scene), 60s));
}

// As when a bake has just deleted its source. With no room at all, even the index does not fit.
TEST_F(Stalls, APushIsNotRefusedForRoomThatHasJustBeenFreed) {
  for (const size_t place : {0, 1}) {
    const ToyScene& scene = toy_scenes()[place];
    const uint64_t room = place == 0 ? 0 : scene.index->blob().size() + kKilobyte;
    const std::vector<Machine*> workers = farm_.remaining(Machine::Role::kWorker);
    for (Machine* machine : workers)
      machine->disk.set_capacity(machine->disk.used_bytes() + kDiskReserve + room);
    run_for(3s);
    for (Machine* machine : workers) machine->disk.set_capacity(kGigabyte);
    EXPECT_TRUE(finishes(order(scene), 60s));
    EXPECT_EQ(refused_pushes_, 0);
    run_for(10s);
  }
}

TEST_F(Stalls, ASubmitIsNotRefusedForTheSizeOfACopyThatWasCutShort) {
  do {
    ASSERT_TRUE(finishes(order(), 25s));
  } while (orders_.back().files.all().size() < 2);
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) {
    farm_.crash(*machine, Farm::Crash::kKill);
    SimulatedDisk::Files files = machine->disk.files();
    for (const auto& [id, blob] : orders_.back().files.all()) {
      const auto file = files.find("blobs/" + id.hex());
      if (file == files.end() || id == BlobId::of(bytes_of(orders_.back().json))) continue;
      file->second.content = std::make_shared<Bytes>(blob.begin(), blob.end() - 1);
    }
    // The scrub comes to these first, and so is slow to find the damage.
    for (int junk = 1; junk <= 200; ++junk)
      files[fmt::format("blobs/{:032x}", junk)] = {std::make_shared<Bytes>(1), true};
    machine->disk.replace_with(files);
    machine->hardware.disk_time = 100ms;
    farm_.start(*machine);
  }
  EXPECT_TRUE(finishes(place(orders_.emplace_back("ann/again", orders_.back())), 300s));
}

TEST_F(Stalls, RegionsWhoseHoldersBothLoseEveryRayGetAnother) {
  ASSERT_TRUE(finishes(order(), 25s));
  for (size_t partner = 1; partner < 4; ++partner) {
    for (const size_t index : {size_t{0}, partner}) lose_rays_on(worker(index));
    EXPECT_TRUE(finishes(order(), 300s));
    worker(partner).make_tracer = nullptr;
    restart(worker(partner));
  }
}

}  // namespace
}  // namespace ferry::simulator
