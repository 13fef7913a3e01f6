#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

// Six workers have a scene, and the tiles and shots of some finished images.
class Departures : public CalmFarm {
 protected:
  explicit Departures(uint32_t copies = 2) : CalmFarm(with_six_workers(copies)) {
    for (int image = 0; image < 3; ++image) EXPECT_TRUE(finishes(order(), 25s));
    run_for(10s);
  }

  static Scenario with_six_workers(uint32_t copies) {
    Scenario six = scenario();
    six.workers = 6;
    six.copies = copies;
    return six;
  }

  // The numbers of copies that the blobs of the regions and shots have, and the final tiles.
  std::set<size_t> counts_of_copies() {
    std::set<size_t> counts;
    for (const Order& order : orders_) {
      for (const BlobId& id : order.blobs()) counts.insert(farm_.holders(Ledger::blob(id)).size());
      for (uint32_t tile = 0; tile < film_tiles(order.shot.window()).count(); ++tile)
        counts.insert(
            farm_.holders(Ledger::tile_state(order.job, tile, order.shot.samples)).size());
    }
    return counts;
  }
  size_t fewest_copies() { return *counts_of_copies().begin(); }

  // It goes, with its disk, the moment that it may.
  void give_notice(Machine& machine) {
    const auto go = [this, &machine] {
      farm_.lose(machine);
      fewest_at_a_departure_ = std::min(fewest_at_a_departure_, fewest_copies());
    };
    machine.running->process.run([this, &machine, go] {
      machine.running->worker->hand_over([this, go] { timeline_.after({}, go); });
    });
  }

  std::vector<Machine*> workers() { return farm_.remaining(Machine::Role::kWorker); }
  int count_known() { return ask_about_the_farm().workers_size(); }

  size_t fewest_at_a_departure_ = 6;
};

TEST_F(Departures, WorkersWithNoticeLeaveACopyOfEverythingToTheLastOne) {
  const std::vector<Machine*> all = workers();
  for (Machine* machine : std::span(all).first(5)) give_notice(*machine);
  EXPECT_TRUE(run_until([&] { return workers().size() == 1; }, 10s));
  EXPECT_EQ(fewest_at_a_departure_, 1);
}

TEST_F(Departures, WorkersWithNoticeWaitForALastOneThatIsRestarting) {
  const std::vector<Machine*> all = workers();
  farm_.crash(*all[5], Farm::Crash::kKill);
  run_for(4s);
  for (Machine* machine : std::span(all).first(5)) give_notice(*machine);
  run_for(1s);
  farm_.start(*all[5]);
  EXPECT_TRUE(run_until([&] { return workers().size() == 1; }, 10s));
  EXPECT_EQ(fewest_at_a_departure_, 1);
}

TEST_F(Departures, WorkersWithNoticeWaitForALastOneThatWasStoppedToBeRebooted) {
  const std::vector<Machine*> all = workers();
  Worker& last = *all[5]->running->worker;
  all[5]->running->process.run([&] { last.hand_over([&] { last.say_goodbye([] {}); }); });
  run_for(2s);
  farm_.crash(*all[5], Farm::Crash::kKill);
  for (Machine* machine : std::span(all).first(5)) give_notice(*machine);
  run_for(15s);
  farm_.start(*all[5]);
  EXPECT_TRUE(run_until([&] { return workers().size() == 1; }, 10s));
  EXPECT_EQ(fewest_at_a_departure_, 1);
}

TEST_F(Departures, WorkersWithNoticeWaitForALastOneWhoseDiskIsFull) {
  const std::vector<Machine*> all = workers();
  all[5]->disk.set_capacity(all[5]->disk.used_bytes());
  run_for(3s);
  for (Machine* machine : std::span(all).first(5)) give_notice(*machine);
  run_for(3s);
  all[5]->disk.set_capacity(kGigabyte);
  EXPECT_TRUE(run_until([&] { return workers().size() == 1; }, 20s));
  EXPECT_EQ(fewest_at_a_departure_, 1);
}

TEST_F(Departures, WorkersWithNoticeWaitForALeader) {
  const std::vector<Machine*> all = workers();
  restart_coordinators([&] {
    for (Machine* machine : std::span(all).first(5)) give_notice(*machine);
    run_for(14s);
  });
  EXPECT_EQ(workers().size(), 1);
  EXPECT_EQ(fewest_at_a_departure_, 1);
}

TEST_F(Departures, AWorkerWithAnEmptyDiskWaitsForNoLeader) {
  restart_coordinators([&] {
    Machine& empty = farm_.add(Machine::Role::kWorker);
    farm_.start(empty);
    give_notice(empty);
    EXPECT_TRUE(run_until([&] { return empty.gone; }, 11s));
  });
}

TEST_F(Departures, ADeadWorkerHoldsUpNoHandoverUnderANewLeader) {
  farm_.lose(worker(5));
  run_for(15s);
  farm_.crash(farm_.leader(), Farm::Crash::kKill);
  const std::vector<Machine*> all = workers();
  for (Machine* machine : std::span(all).first(4)) give_notice(*machine);
  EXPECT_TRUE(run_until([&] { return workers().size() == 1; }, 5s));
  EXPECT_EQ(fewest_at_a_departure_, 1);
}

TEST_F(Departures, AWorkerThatDiesWithTheLeaderIsSoonMadeUpFor) {
  farm_.lose(worker(0));
  farm_.crash(farm_.leader(), Farm::Crash::kKill);
  ASSERT_EQ(fewest_copies(), 1);
  EXPECT_TRUE(run_until([&] { return fewest_copies() == 2; }, 7s));
}

TEST_F(Departures, NewcomersThatNoCoordinatorReachesDeposeNoLeader) {
  const uint64_t term = ask_about_the_farm().term();
  Network::Cut& cut = farm_.network.cuts[0];
  for (const Machine& machine : farm_.machines()) cut.from.insert(machine.name);
  for (int count = 0; count < 7; ++count) {
    Machine& newcomer = farm_.add(Machine::Role::kWorker);
    cut.to.insert(newcomer.name);
    farm_.start(newcomer);
  }
  run_for(30s);
  const pb::FarmInfo farm = ask_about_the_farm();
  EXPECT_EQ(farm.term(), term);
  EXPECT_NE(farm.workers(6).trouble(), "");

  // Nor do they keep a leader that cannot reach the sound ones.
  Network::Cut& mute = farm_.network.cuts[1] = {.from = {farm_.leader().name}};
  for (size_t index = 0; index < 6; ++index) mute.to.insert(worker(index).name);
  run_for(30s);
  EXPECT_EQ(ask_about_the_farm().term(), term + 1);
}

TEST_F(Departures, WorkersWithNoticeThatHaveYetToHearALeaderHandOverToo) {
  const std::vector<Machine*> all = workers();
  for (Machine* machine : std::span(all).first(5)) {
    restart(*machine);
    give_notice(*machine);
  }
  EXPECT_TRUE(run_until([&] { return workers().size() == 1; }, 10s));
  EXPECT_EQ(fewest_at_a_departure_, 1);
}

TEST_F(Departures, NoticesThatComeOneByOneLoseNothingThoughTheLeaderDies) {
  const std::vector<Machine*> all = workers();
  for (Machine* machine : std::span(all).first(4)) {
    give_notice(*machine);
    run_for(150ms);
    if (machine == all[2]) farm_.crash(farm_.leader(), Farm::Crash::kPowerLoss);
  }
  EXPECT_TRUE(run_until([&] { return workers().size() == 2; }, 20s));
  EXPECT_GE(fewest_at_a_departure_, 1);
}

TEST_F(Departures, NoWorkerWaitsIfItGoesAlone) {
  give_notice(worker(5));
  EXPECT_TRUE(run_until([&] { return workers().size() == 5; }, 1s));
}

TEST_F(Departures, IfAllGoTheyWaitForTheWorkersThatReplaceThem) {
  for (Machine* machine : workers()) give_notice(*machine);
  run_for(10s);
  ASSERT_EQ(workers().size(), 6U);
  for (int count = 0; count < 2; ++count) farm_.start(farm_.add(Machine::Role::kWorker));
  EXPECT_TRUE(run_until([&] { return workers().size() == 2; }, 15s));
  EXPECT_GE(fewest_at_a_departure_, 1);
  EXPECT_TRUE(finishes(order(), 60s));
}

TEST_F(Departures, SoTheyDoInMidFrame) {
  const Artist& artist = order();
  ASSERT_TRUE(
      run_until([&] { return job_.job() == orders_.back().job && job_.progress() > 0; }, 30s));
  for (Machine* machine : workers()) give_notice(*machine);
  run_for(2s);
  ASSERT_EQ(workers().size(), 6U);
  for (int count = 0; count < 2; ++count) farm_.start(farm_.add(Machine::Role::kWorker));
  EXPECT_TRUE(run_until([&] { return workers().size() == 2; }, 23s));
  EXPECT_TRUE(finishes(artist, 60s));
}

TEST_F(Departures, TheDeadAreForgottenButNeverDownToTwo) {
  for (int lost = 0; lost < 4; ++lost) {
    farm_.lose(worker(0));
    run_for(10s);
  }
  run_for(9min);
  EXPECT_EQ(count_known(), 6);
  run_for(2min);
  EXPECT_EQ(count_known(), 3);
}

TEST_F(Departures, NoneIsForgottenThatMayHaveALastCopyEvenByALeaderThatNeverHeardIt) {
  const BlobId region = orders_[0].scene.index->regions()[0].blob;
  const std::vector<std::string> holders = farm_.holders(Ledger::blob(region));
  std::vector<Machine*> down = workers();
  std::erase_if(down, [&](Machine* one) { return std::ranges::count(holders, one->name) == 0; });
  ASSERT_EQ(down.size(), 2);
  for (Machine* machine : down) farm_.crash(*machine, Farm::Crash::kKill);
  run_for(11min);
  EXPECT_EQ(count_known(), 6);
  restart_coordinators([] {});
  run_for(11min);
  EXPECT_EQ(count_known(), 6);
  farm_.start(*down[0]);
  run_for(2min);
  EXPECT_EQ(count_known(), 5);
}

TEST_F(Departures, TheBacklogCountsAJobThatHasNoWorkers) {
  EXPECT_EQ(ask_about_the_farm().backlog_thread_seconds(), 0);
  const Artist& artist = order();
  ASSERT_TRUE(run_until([&] { return orders_.back().job != 0; }, 10s));
  for (Machine* machine : workers()) farm_.crash(*machine, Farm::Crash::kKill);
  run_for(10s);
  EXPECT_GT(ask_about_the_farm().backlog_thread_seconds(), 0);
  for (Machine* machine : workers()) farm_.start(*machine);
  ASSERT_TRUE(finishes(artist, 60s));
  EXPECT_EQ(ask_about_the_farm().backlog_thread_seconds(), 0);
}

class ThreeCopies : public Departures {
 protected:
  ThreeCopies() : Departures(3) {}
};

TEST_F(ThreeCopies, OutlastCollectionAndTheLossOfTwoWorkersTogether) {
  run_for(1min);
  EXPECT_EQ(fewest_copies(), 3);
  for (int lost = 0; lost < 2; ++lost) farm_.lose(worker(0));
  run_for(10s);
  EXPECT_EQ(fewest_copies(), 3);
}

TEST_F(ThreeCopies, AreThereBeforeAJobIsDone) {
  for (size_t index : {0, 1}) worker(index).hardware.disk_time = 300ms;
  order();
  ASSERT_TRUE(run_until(
      [&] { return job_.job() == orders_.back().job && job_.state() == pb::JobInfo::DONE; }, 60s));
  EXPECT_EQ(fewest_copies(), 3);
}

}  // namespace
}  // namespace ferry::simulator
