// One lasting fault needs no operator, and one that every node shares causes no election.

#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

// It reads as ever, and each put is given up after a long silence.
class HangingPuts final : public ObjectStore {
 public:
  HangingPuts(Timeline& timeline, Bucket& bucket, Machine& machine)
      : process_(machine.running->process), store_(timeline, bucket, process_, machine.name) {}

  void put(std::string, std::shared_ptr<const Bytes>, Done done) override {
    process_.post(20s, [done] { done({Status::kUnavailable, "it gave no answer"}); });
  }
  void get(std::string key, std::optional<Range> range, Done done) override {
    store_.get(key, range, done);
  }
  void list(std::string prefix, std::string after, Done done) override {
    store_.list(prefix, after, done);
  }
  void remove(std::string key, Done done) override { store_.remove(key, done); }

 private:
  Process& process_;
  SimulatedObjectStore store_;
};

class LastingFault : public StoredFarm {
 protected:
  static pb::CoordinatorInfo info_of(Machine& coordinator) {
    pb::ApiRequest request;
    request.mutable_coordinator();
    pb::CoordinatorInfo info;
    coordinator.running->coordinator->handle(
        request, [&](const pb::ApiResponse& answer) { info = answer.coordinator(); });
    return info;
  }
  static bool leads(Machine& coordinator) { return info_of(coordinator).term() != 0; }
  uint64_t elections() { return max(info_of(first_).term(), info_of(second_).term()) - term_; }

  void ask_each_second(const std::vector<Machine*>& coordinators, int times) {
    pb::ApiRequest request;
    request.mutable_farm();
    for (; times > 0; --times, run_for(1s)) {
      for (Machine* one : coordinators)
        one->running->coordinator->handle(request, [](const pb::ApiResponse&) {});
    }
  }
  void block(const Machine& from, const Address& port) {
    farm_.network.narrow_links[{from.name, port}] = 0;
  }
  void block_the_gateways(const Machine& from) {
    for (const Machine* one : {&first_, &second_}) block(from, one->name + ":gateway");
  }
  // It needs a push, too.
  bool finishes_a_new_scene(Duration limit) { return finishes(order(toy_scenes()[1]), limit); }

  Machine& first_ = farm_.leader();
  Machine& second_ = farm_.machines()[&first_ == &farm_.machines()[0] ? 1 : 0];
  const uint64_t term_ = [this] {
    for (Machine* one : farm_.remaining(Machine::Role::kCoordinator)) {
      if (one != &first_ && one != &second_) farm_.lose(*one);
    }
    return info_of(first_).term();
  }();
};

TEST_F(LastingFault, ALeaderThatNoClientReachesGivesWay) {
  ask_each_second({&second_, &first_}, 30);
  EXPECT_EQ(elections(), 0);
  ask_each_second({&second_}, 9);
  EXPECT_TRUE(leads(second_));
  ask_each_second({&second_}, 60);
  EXPECT_EQ(elections(), 1);
}

TEST_F(LastingFault, AFaultThatFollowsTheLeadCausesEverFewerElections) {
  for (int second = 0; second < 400; ++second)
    ask_each_second({leads(first_) ? &second_ : &first_}, 1);
  EXPECT_GE(elections(), 2);
  EXPECT_LE(elections(), 12);
}

TEST_F(LastingFault, AStandbyThatNoWorkerReachesSaysSoAndStandsBack) {
  for (size_t index = 0; index < 4; ++index) block(worker(index), second_.name);
  ask_each_second({&second_}, 30);
  EXPECT_EQ(elections(), 0);
  ASSERT_EQ(info_of(second_).port_troubles_size(), 1);
  EXPECT_THAT(info_of(second_).port_troubles(0), HasSubstr("4 of 4 workers"));
  farm_.network.narrow_links.clear();
  run_for(10s);
  EXPECT_THAT(info_of(second_).port_troubles(), IsEmpty());
}

TEST_F(LastingFault, ALeaderThatKeepsRestartingGivesWay) {
  for (int restarts = 0; restarts < 8; ++restarts, run_for(400ms)) restart(first_);
  EXPECT_TRUE(leads(second_));
  EXPECT_EQ(info_of(second_).elections_won(), 1);
}

TEST_F(LastingFault, ALeaderThatIsRestartedNowAndThenKeepsTheLead) {
  for (int restarts = 0; restarts < 4; ++restarts, run_for(70s)) {
    farm_.crash(first_, Farm::Crash::kKill);
    run_for(200ms);  // Its last write lands.
    farm_.start(first_);
  }
  EXPECT_EQ(info_of(second_).elections_won(), 0);
}

TEST_F(LastingFault, TwoEqualRacksThatArePartedHaveNoElection) {
  const Network::Hosts near = {first_.name, worker(0).name, worker(1).name};
  const Network::Hosts far = {second_.name, worker(2).name, worker(3).name};
  farm_.network.cuts = {{0, {near, far}}, {1, {far, near}}};
  run_for(70s);
  EXPECT_EQ(elections(), 0);
  farm_.crash(worker(0), Farm::Crash::kKill);
  run_for(70s);
  EXPECT_TRUE(leads(second_));
  EXPECT_EQ(elections(), 1);
}

TEST_F(LastingFault, ALeaderThatHalfTheWorkersReachGivesWayToAStandbyThatAllDo) {
  for (const size_t index : {0, 1}) block(worker(index), first_.name);
  run_for(12s);
  EXPECT_TRUE(leads(second_));
  run_for(60s);
  EXPECT_EQ(elections(), 1);
}

TEST_F(LastingFault, ALeaderThatAloneLacksTheStoreGivesWay) {
  bucket_.cut_off = {first_.name};
  EXPECT_TRUE(finishes_a_new_scene(60s));
  run_for(60s);
  EXPECT_EQ(elections(), 1);
  EXPECT_THAT(info_of(first_).store_trouble(), HasSubstr("cannot be reached"));
}

TEST_F(LastingFault, AStoreThatFailsEveryoneCausesNoElection) {
  for (bool* fault : {&bucket_.is_down, &bucket_.hangs, &bucket_.is_full}) {
    for (const bool is_on : {true, false}) {
      *fault = is_on;
      run_for(50s);
    }
    EXPECT_EQ(elections(), 0);
  }
}

TEST_F(LastingFault, WorkersThatReachNoGatewayAreLeftOutOfPushesAndImages) {
  for (const size_t index : {0, 1, 2}) block_the_gateways(worker(index));
  EXPECT_TRUE(finishes_a_new_scene(60s));
  EXPECT_EQ(
      std::ranges::count_if(ask_about_the_farm().workers(), &pb::WorkerInfo::reaches_no_gateway),
      3);
  farm_.network.narrow_links.clear();
  run_for(10s);
  EXPECT_TRUE(
      std::ranges::none_of(ask_about_the_farm().workers(), &pb::WorkerInfo::reaches_no_gateway));
}

TEST_F(LastingFault, OneWorkerStoresForThreeThatCannot) {
  bucket_.cut_off = {worker(0).name, worker(1).name, worker(2).name};
  EXPECT_TRUE(finishes_a_new_scene(60s));
  EXPECT_TRUE(has_image(bucket_, orders_.back()));
  EXPECT_EQ(refused_pushes_, 0);
}

TEST_F(LastingFault, TilesThatWereFinishedWithoutTheStoreGoToAWorkerThatHasIt) {
  bucket_.cut_off = {worker(0).name, worker(1).name, worker(2).name};
  EXPECT_TRUE(finishes(order(), 60s));
  EXPECT_TRUE(has_image(bucket_, orders_.back()));
}

TEST_F(LastingFault, OthersStoreForWorkersWhosePutsHang) {
  farm_.connect_to_store = [this](Machine& machine) {
    return std::make_unique<HangingPuts>(timeline_, bucket_, machine);
  };
  for (const size_t index : {0, 1}) restart(worker(index));
  run_for(5s);
  farm_.connect_to_store = nullptr;
  EXPECT_TRUE(finishes_a_new_scene(40s));
  run_for(2min);
  EXPECT_TRUE(finishes(order(), 15s));
  EXPECT_EQ(refused_pushes_, 0);
}

TEST_F(LastingFault, AnIdleWorkerThatLacksTheStoreIsNamedUntilItHasIt) {
  bucket_.cut_off = {worker(2).name};
  run_for(70s);
  EXPECT_THAT(ask_about_the_farm().store().trouble(), HasSubstr(worker(2).name));
  bucket_.cut_off.clear();
  run_for(5s);
  EXPECT_THAT(ask_about_the_farm().store().trouble(), IsEmpty());
}

TEST_F(LastingFault, AWorkerWhoseLinkCrawlsIsLeftOutUntilItIsMended) {
  const auto info = [&] {
    const pb::FarmInfo farm = ask_about_the_farm();
    return *std::ranges::find(farm.workers(), worker(0).name, &pb::WorkerInfo::name);
  };
  farm_.network.slow_lines[worker(0).name] = {30 * kKilobyte};
  EXPECT_TRUE(finishes_a_new_scene(2min));
  const auto is_out = [&] { return !info().up(); };
  ASSERT_TRUE(run_until([&] { return info().quarantine() == pb::WorkerInfo::SLOW_LINK; }, 30s));
  EXPECT_THAT(info().trouble(), HasSubstr("the link of its machine rack0 is slow"));
  run_for(2min);
  EXPECT_TRUE(is_out());
  EXPECT_FALSE(info().drained());
  Random random(4);  // A frame of middling size, since the largest take 10 s on a sound farm.
  EXPECT_TRUE(
      finishes(place(orders_.emplace_back("ann/new", toy_scenes().front(), 12, 8, random)), 10s));
  farm_.network.slow_lines.clear();
  EXPECT_TRUE(run_until([&] { return !is_out() && info().trouble().empty(); }, 3min));
  EXPECT_EQ(elections(), 0);
}

TEST_F(LastingFault, NobodyCrawlsOnANetworkThatIsSlowForAll) {
  for (size_t index = 0; index < 4; ++index)
    farm_.network.slow_lines[worker(index).name] = {30 * kKilobyte};
  Random random(12);  // Its rays are 14 MB. The largest frames' are more than the lines can carry.
  const Artist& artist = place(orders_.emplace_back("ann/new", toy_scenes()[1], 12, 8, random));
  for (int second = 0; second < 90; ++second, run_for(1s))
    ASSERT_TRUE(std::ranges::none_of(ask_about_the_farm().workers(), &pb::WorkerInfo::slow));
  EXPECT_EQ(sightings_[Sighting::kQuarantine], 0U);
  EXPECT_TRUE(finishes(artist, 5min));
}

}  // namespace
}  // namespace ferry::simulator
