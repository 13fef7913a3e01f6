// Bounds the leader's work by counting bytes and simulated time, which are the same on any machine.

#include <gmock/gmock.h>

#include "simulator/scripted/scripted_farm.h"

namespace ferry::simulator {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr uint32_t kWorkers = 40;
constexpr uint32_t kFinishedJobs = 600;
constexpr ScriptedFarm::Frame kLedFrame{1280, 720, 256};
constexpr uint64_t kTiles = 40 * 23;

class LeaderWork : public ::testing::Test {
 protected:
  LeaderWork() { farm.generate_harbor("harbor", 2 * kGigabyte, 0, 1); }

  void start_a_frame() {
    farm.set_units_per_second(200);
    frame = farm.submit(1, kLedFrame);
    farm.run_for(8s);
    farm.take_cost();
  }

  ScriptedWorker::Tally total() const {
    ScriptedWorker::Tally sum;
    for (const auto& worker : farm.workers()) {
      if (!worker) continue;
      sum.duty_changes += worker->tally().duty_changes;
      sum.frames_stopped += worker->tally().frames_stopped;
      sum.peers_lost += worker->tally().peers_lost;
      sum.last_loss_heard = std::max(sum.last_loss_heard, worker->tally().last_loss_heard);
    }
    return sum;
  }

  double all_progress() {
    double sum = 0;
    const pb::FarmInfo status = farm.status();
    for (const pb::JobInfo& job : status.jobs()) sum += job.progress();
    return sum;
  }

  ScriptedFarm farm{kWorkers};
  uint32_t frame = 0;
};

TEST_F(LeaderWork, FinishedJobsAddNothingToThePlansOfADeathOrAJoin) {
  farm.add_finished_jobs(kFinishedJobs, kLedFrame);
  start_a_frame();
  farm.power_off_worker(7);
  farm.add_worker();
  farm.run_for(8s);
  // One whole plan of one frame has 30 bytes a tile.
  EXPECT_LT(farm.take_cost().most_bytes_sent_by_a_callback, 100 * kTiles);
}

TEST_F(LeaderWork, EveryFinishedImageGetsItsSecondCopyBackThroughAnElection) {
  farm.add_finished_jobs(kFinishedJobs, kLedFrame);
  start_a_frame();
  farm.power_off_worker(7);
  farm.run_for(kRestartTime - 500ms);
  EXPECT_EQ(farm.count_images_short_of_copies(), kFinishedJobs) << "it may yet come back";
  farm.run_until([&] { return farm.count_images_short_of_copies() < kFinishedJobs; }, 4s, 500ms);
  EXPECT_THAT(farm.count_images_short_of_copies(),
              AllOf(::testing::Gt(kFinishedJobs / 2), ::testing::Lt(kFinishedJobs)));
  farm.power_off_leader();
  EXPECT_TRUE(farm.run_until([&] { return farm.count_images_short_of_copies() == 0; }, 60s, 10s));
}

TEST_F(LeaderWork, ANewLeaderReadsAndHearsLittleOfFinishedJobsAtOnce) {
  farm.add_finished_jobs(kFinishedJobs, kLedFrame);
  start_a_frame();
  farm.power_off_leader();
  const pb::JobInfo oldest = farm.job(1);
  EXPECT_THAT(oldest.lost_tiles(), ::testing::IsEmpty());
  EXPECT_THAT(oldest.counts(), ::testing::Each(kLedFrame.samples));
  const LoopCost cost = farm.take_cost();
  EXPECT_LT(cost.etcd_bytes_read, kFinishedJobs * 1024);
  EXPECT_LT(farm.workers()[0]->tally().most_reports_in_a_heartbeat, 200);
  EXPECT_LT(cost.most_bytes_sent_by_a_callback, 100 * kTiles + kWorkers * kFinishedJobs * 10);
}

TEST_F(LeaderWork, ANewLeaderTakesOverQuicklyAndLeavesTheKeepersAsTheyAre) {
  farm.generate_harbor("other", 3 * kGigabyte, 0, 1);
  start_a_frame();
  farm.submit(8, {.scene = "other"});  // More tiles than one tick goes over.
  farm.set_units_per_second(2000);
  farm.power_off_worker(3);
  farm.run_for(15s);
  const ScriptedWorker::Tally before = total();
  const double progress = all_progress();
  const Time cut = farm.now();
  farm.power_off_leader();
  EXPECT_EQ(farm.job(frame).state(), pb::JobInfo::RUNNING);
  EXPECT_LT(farm.now() - cut, 3s);
  farm.run_for(5s);
  EXPECT_GT(all_progress(), progress);
  EXPECT_EQ(total().frames_stopped, before.frames_stopped);
  EXPECT_EQ(total().duty_changes, before.duty_changes);
  EXPECT_EQ(total().peers_lost, before.peers_lost);
}

TEST_F(LeaderWork, AllHearOfAMachineThatHasGoneSilentWithinASecondAndAHalf) {
  start_a_frame();
  const Time cut = farm.now();
  farm.power_off_worker(6);
  farm.power_off_worker(7);
  farm.run_for(5s);
  EXPECT_EQ(total().peers_lost, 2 * (kWorkers - 2));
  EXPECT_LT(total().last_loss_heard - cut, 1500ms);
}

TEST_F(LeaderWork, NeitherABusyWorkerNorABusyLeaderCausesADeath) {
  start_a_frame();
  farm.workers()[5]->process().pause();
  farm.run_for(2500ms);
  farm.workers()[5]->process().resume();
  Process& leader = farm.leader()->process();
  for (const Duration stall : {4000ms, 700ms, 2000ms, 2000ms, 2000ms}) {
    farm.run_for(100ms);
    leader.pause();
    farm.run_for(stall);
    leader.resume();
  }
  farm.run_for(2s);
  EXPECT_EQ(farm.status().term(), 1);
  EXPECT_EQ(total().peers_lost, 0);
}

TEST_F(LeaderWork, APausedJobNamesTheHoldersThatWereForgotten) {
  start_a_frame();
  for (size_t index = 0; index < kWorkers / 2; ++index) farm.power_off_worker(index);
  farm.run_for(15s);
  for (size_t index = 0; index < kWorkers / 2; ++index) {
    pb::ApiRequest request;
    request.mutable_change_worker()->set_worker(fmt::format("worker-{}", index));
    request.mutable_change_worker()->set_action(pb::WorkerChange::FORGET);
    farm.ask(request);
  }
  farm.run_for(1s);
  farm.add_worker();
  farm.power_off_leader();
  farm.run_for(8s);
  EXPECT_THAT(farm.job(frame).reason(),
              AllOf(HasSubstr("worker-0 (forgotten)"), Not(HasSubstr("(up"))));
}

}  // namespace
}  // namespace ferry::simulator
