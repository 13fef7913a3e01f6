// A machine that is half alive costs no more than a dead one, and a sound one is never put out.

#include <gmock/gmock.h>

#include "simulator/calm_farm.h"
#include "simulator/load/load_simulation.h"
#include "support/known_bug.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;
using LoadFault = LoadScenario::Fault;

// Twelve machines. The fault strikes early in the second frame, and lasts through the drafts.
LoadScenario frames_beside(LoadFault fault, uint32_t workers_per_machine = 2) {
  LoadScenario load{.workers = 12 * workers_per_machine,
                    .workers_per_machine = workers_per_machine,
                    .ports = PortCosts{},
                    .width = 640,
                    .height = 360,
                    .samples = 16 * workers_per_machine,
                    .fault = fault,
                    .fault_at = 0.1};
  load.drafts = {.count = 6, .width = 320, .height = 180};
  return load;
}

// Returns the last frame's report.
FrameReport expect_a_small_cost(LoadScenario load) {
  const std::vector<FrameReport> frames = simulate_load(load);
  load.fault = LoadFault::kNone;
  const std::vector<FrameReport> calm = simulate_load(load);
  EXPECT_LT(frames[1].seconds, calm[1].seconds + 10);
  double later = 0;
  double later_if_calm = 0;
  for (size_t index = 0; index < frames.size(); ++index) {
    EXPECT_FALSE(frames[index].was_paused) << index;
    later += index > 2 ? frames[index].seconds : 0;
    later_if_calm += index > 2 ? calm[index].seconds : 0;
  }
  EXPECT_LT(frames[2].seconds, calm[2].seconds + 2) << "it may meet the repairs";
  EXPECT_LT(later, 1.3 * later_if_calm);
  EXPECT_EQ(calm.back().quarantines, 0);
  return frames.back();
}

// None of them may have come back meanwhile, and no other may have gone out.
void expect_in_quarantine(const FrameReport& frame, size_t workers, const std::string& words) {
  EXPECT_EQ(frame.quarantines, workers);
  EXPECT_EQ(frame.in_quarantine.size(), workers);
  for (const auto& entry : frame.in_quarantine) EXPECT_THAT(entry.second, HasSubstr(words));
}

TEST(HalfAlive, OneOfTwoMachinesThatCannotReachEachOtherIsPutOut) {
  expect_in_quarantine(expect_a_small_cost(frames_beside(LoadFault::kCutFromAnother, 4)), 4,
                       "cannot reach each other");
}

TEST(HalfAlive, TwoMachinesThatAreCutFromTwoOthersHandOverTheirLastCopies) {
  expect_in_quarantine(expect_a_small_cost(frames_beside(LoadFault::kCutTwoFromTwo)), 4,
                       "cannot reach each other");
}

TEST(HalfAlive, AMachineWithASlowLinkIsPutOut) {
  for (const uint32_t workers : {1, 2}) {
    LoadScenario load = frames_beside(LoadFault::kSlowLink, workers);
    load.link_slowness = 120.0 / workers;  // These machines have few threads, and send little.
    expect_in_quarantine(expect_a_small_cost(load), workers, "the link of its machine rack6");
  }
}

TEST(HalfAlive, AMachineWithASlowDiskIsPutOut) {
  for (const uint32_t workers : {1, 2}) {
    expect_in_quarantine(expect_a_small_cost(frames_beside(LoadFault::kSlowDisk, workers)), workers,
                         "the disk of its machine rack6");
  }
}

TEST(HalfAlive, AMachineAtHalfSpeedStaysInAndCostsLittle) {
  EXPECT_EQ(expect_a_small_cost(frames_beside(LoadFault::kHalfSpeed)).quarantines, 0);
}

TEST(HalfAlive, NobodyIsPutOutThoughEveryPortIsOverloaded) {
  LoadScenario load = frames_beside(LoadFault::kNone);
  load.ports->kilobyte_microseconds *= 30;
  load.rounds = {"market+waterfront+aerial", "market+market"};
  load.samples = 8;
  load.drafts = {};
  const FrameReport last = simulate_load(load).back();
  EXPECT_GT(last.troubles.late_messages, 0);
  EXPECT_EQ(last.quarantines, 0);
}

// Six workers in two racks, which render exact images.
class AilingFarm : public CalmFarm {
 protected:
  AilingFarm() : CalmFarm(in_racks()) {}

  static Scenario in_racks() {
    Scenario racks = scenario();
    racks.workers = 6;
    racks.workers_per_domain = 3;
    return racks;
  }

  void move_to_hosts(const std::function<std::string(const Address&)>& machine_of) {
    farm_.configure_worker = [=](WorkerOptions& options) { options.machine_of = machine_of; };
    for (size_t index = 0; index < 6; ++index) restart(worker(index));
    run_for(5s);
    ASSERT_TRUE(finishes(order(), 25s));
  }
  void use_a_host_each() { move_to_hosts(std::identity()); }
  void use_one_host() {
    move_to_hosts([](const Address&) { return "host"; });
  }

  std::set<std::string> down() {
    std::set<std::string> names;
    const pb::FarmInfo farm = ask_about_the_farm();
    for (const pb::WorkerInfo& one : farm.workers()) {
      if (!one.up()) names.insert(one.name());
    }
    return names;
  }

  void expect_it_out_until_its_disk_is_mended(Machine& victim) {
    victim.disk.latency.set_delay(1s);
    EXPECT_TRUE(finishes(order(), 20s));
    run_for(3min);
    EXPECT_THAT(down(), ::testing::ElementsAre(victim.name));
    victim.disk.latency.set_delay({});
    run_for(10s);
    EXPECT_THAT(down(), ::testing::IsEmpty());
    EXPECT_EQ(sightings_[Sighting::kQuarantine], 1);
  }
};

TEST_F(AilingFarm, ASlowDiskPutsOutItsWorkerAndNotItsRack) {
  use_a_host_each();
  expect_it_out_until_its_disk_is_mended(worker(1));
}

TEST_F(AilingFarm, ASlowDiskIsFoundAmongThoseOfOneHost) {
  use_one_host();
  expect_it_out_until_its_disk_is_mended(worker(1));
}

TEST_F(AilingFarm, WorkersThatShareOneHostAndOneDiskNeverLag) {
  for (size_t index = 1; index < 6; ++index) worker(index).disk.share_volume_of(worker(0).disk);
  use_one_host();
  worker(1).disk.latency.set_delay(500ms);
  farm_.network.slow_lines[worker(2).name] = {300 * kKilobyte};
  EXPECT_TRUE(finishes(order(), 10min));
  EXPECT_EQ(sightings_[Sighting::kQuarantine], 0);
}

TEST_F(AilingFarm, NobodyIsPutOutIfHalfTheDisksAreSlow) {
  use_a_host_each();
  for (const size_t index : {0, 1, 2, 3}) worker(index).disk.latency.set_delay(300ms);
  EXPECT_TRUE(finishes(order(), 10min));
  EXPECT_EQ(sightings_[Sighting::kQuarantine], 0);
}

TEST_F(AilingFarm, AWorkerThatIsOutIsRecalledWhenItHasALastCopy) {
  use_a_host_each();
  const Artist& artist = order();
  worker(1).disk.latency.set_delay(400ms);
  ASSERT_TRUE(run_until([&] { return !down().empty(); }, 30s));
  for (const size_t index : {3, 4}) farm_.lose(worker(index));
  int most_lost = 0;
  for (int second = 0; second < 30; ++second) {
    run_for(1s);
    most_lost = max<int>(most_lost, ask_about_the_farm().scenes(0).lost_regions());
    ASSERT_NE(job_.state(), pb::JobInfo::PAUSED) << job_.reason();
  }
  EXPECT_EQ(most_lost, 0);
  EXPECT_TRUE(finishes(artist, 60s));
  EXPECT_TRUE(run_until([&] { return down().contains(worker(1).name); }, 60s));
}

TEST_F(AilingFarm, TheLastWorkerOfARackIsOnlyRelievedThoughItsDiskIsSlow) {
  use_a_host_each();
  for (int lost = 0; lost < 2; ++lost) farm_.lose(worker(3));
  run_for(20s);
  worker(3).disk.latency.set_delay(400ms);
  EXPECT_TRUE(finishes(order(), 5min));
  EXPECT_EQ(sightings_[Sighting::kQuarantine], 1);
  EXPECT_FALSE(down().contains(worker(3).name));
}

TEST_F(AilingFarm, TheLastWorkerOfARackIsCalledBackAsItsNeighboursAreFoundDown) {
  use_a_host_each();
  const Artist& artist = order();
  worker(5).disk.latency.set_delay(400ms);
  ASSERT_TRUE(run_until([&] { return down().contains(worker(5).name); }, 30s));
  ASSERT_TRUE(finishes(artist, 60s));
  const std::string lagging = worker(5).name;
  for (int lost = 0; lost < 2; ++lost) farm_.lose(worker(3));
  for (int step = 0; step < 1000; ++step, run_for(10ms)) ASSERT_LT(down().size(), 3U);
  EXPECT_EQ(down().size(), 2U);
  EXPECT_FALSE(down().contains(lagging));
}

TEST_F(AilingFarm, AMendedDiskComesBackThoughAllDisksHaveSlowedMeanwhile) {
  use_a_host_each();
  worker(1).disk.latency.set_delay(1s);
  EXPECT_TRUE(finishes(order(), 20s));
  ASSERT_TRUE(run_until([&] { return down().contains(worker(1).name); }, 30s));
  for (size_t index = 0; index < 6; ++index) worker(index).disk.latency.set_delay(30ms);
  testing::known_bug("mended-machine-stays-out", run_until([&] { return down().empty(); }, 60s),
                     "it is as fast as the others, and still out after a minute");
  EXPECT_TRUE(run_until([&] { return down().empty(); }, 90min));
}

}  // namespace
}  // namespace ferry::simulator
