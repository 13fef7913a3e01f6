#include "coordinator/membership/membership.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(Membership, AGoodbyeTakesEffectAtOnceAndLastsForThatLifeOnly) {
  TestMembership membership({"a", "b", "c"});
  membership.heartbeat(1).set_goodbye(true);
  membership.run_for(200ms);
  membership.heartbeat(1).set_goodbye(false);
  membership.run_for(200ms);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 2));
  membership.restart(1);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 1, 2));
}

TEST(Membership, ALateGoodbyeDoesNotBringBackAForgottenWorker) {
  TestMembership membership({"a", "b", "c"});
  membership.heartbeat(1).set_goodbye(true);
  membership.run_for(200ms);
  membership.get().forget(1);
  EXPECT_EQ(membership.get().hear(membership.heartbeat(1)), nullptr);
  EXPECT_EQ(membership.get().known().size(), 2);
}

TEST(Membership, AWorkerThatKeepsRestartingIsGivenNoWorkUntilItHasLastedForAMinute) {
  TestMembership membership({"a", "b", "c"});
  for (int restart = 0; restart < 2; ++restart) membership.restart(1);
  EXPECT_THAT(membership.get().homes(), ElementsAre(0, 1, 2));
  for (int restart = 0; restart < 3; ++restart) {
    membership.restart(1);
    membership.run_for(50s);
    EXPECT_THAT(membership.get().homes(), ElementsAre(0, 2));
  }
  EXPECT_THAT(membership.get().writable(), ElementsAre(0, 1, 2));
  EXPECT_EQ(membership.get().info(1).trouble(), "it keeps restarting");
  membership.run_for(10s);
  EXPECT_THAT(membership.get().homes(), ElementsAre(0, 1, 2));
  membership.restart(1);
  EXPECT_THAT(membership.get().homes(), ElementsAre(0, 1, 2));
}

TEST(Membership, NoneIsRelievedIfMostKeepRestarting) {
  TestMembership membership({"a", "b", "c"});
  for (int restart = 0; restart < 6; ++restart) membership.restart(restart % 2);
  EXPECT_THAT(membership.get().homes(), ElementsAre(0, 1, 2));
}

// Returns whether the first `count` workers were still up at the end of their silence.
bool outlast_a_silence(TestMembership& membership, WorkerNumber count, Duration silence) {
  std::vector<pb::Heartbeat> heartbeats;
  for (WorkerNumber worker = 0; worker < count; ++worker) {
    heartbeats.push_back(membership.heartbeat(worker));
    membership.silence(worker, 0s);
  }
  membership.run_for(silence);
  const bool were_up = membership.get().is_up(0);
  for (WorkerNumber worker = 0; worker < count; ++worker)
    membership.heartbeat(worker) = heartbeats[worker];
  membership.run_for(1s);
  return were_up;
}

TEST(Membership, WorkersThatAreShortOfCpuTimeAreGivenLongerForAWhile) {
  TestMembership membership({"a", "b", "c", "d", "e"});
  membership.open_ports();
  EXPECT_FALSE(outlast_a_silence(membership, 3, 4s));
  for (const Duration silence : {4s, 7s, 12s, 20s})
    EXPECT_TRUE(outlast_a_silence(membership, 3, silence));
  EXPECT_FALSE(outlast_a_silence(membership, 1, 31s));
  membership.run_for(31s);
  EXPECT_FALSE(outlast_a_silence(membership, 1, 3200ms));
}

TEST(Membership, AFrozenWorkerStaysDownWhenTheOthersAreGivenLonger) {
  TestMembership membership({"a", "b", "c", "d", "e"});
  membership.open_ports();
  membership.silence(4, 0s);
  outlast_a_silence(membership, 3, 4s);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 1, 2, 3));
}

TEST(Membership, NeitherTwoSlowWorkersNorALongPauseNorACutGivesTheOthersLonger) {
  TestMembership membership({"a", "b", "c", "d", "e"});
  for (int cut = 0; cut < 2; ++cut) EXPECT_FALSE(outlast_a_silence(membership, 3, 4s));
  membership.open_ports();
  EXPECT_FALSE(outlast_a_silence(membership, 4, 10s));
  for (int time = 0; time < 3; ++time) EXPECT_FALSE(outlast_a_silence(membership, 2, 4s));
}

TEST(Membership, AWorkerThatHearsNoPlansStaysDownWhenTheOthersAreGivenLonger) {
  TestMembership membership({"a", "b", "c", "d", "e"});
  membership.open_ports();
  membership.heartbeat(4).set_unled_ms(60'000);
  membership.run_for(7s);
  ASSERT_FALSE(membership.get().is_up(4));
  outlast_a_silence(membership, 3, 4s);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 1, 2, 3));
}

TEST(Membership, AWorkerThatDiesInALongSilenceIsSoonDownAndMayComeBackAtAnotherAddress) {
  TestMembership membership({"a", "b", "c", "d", "e"});
  membership.open_ports();
  for (const Duration silence : {4s, 12s}) outlast_a_silence(membership, 3, silence);
  pb::Heartbeat successor = membership.heartbeat(4);
  membership.silence(4, 5s);
  ASSERT_TRUE(membership.get().is_up(4));
  membership.close_ports();
  membership.run_for(4s);
  EXPECT_FALSE(membership.get().is_up(4));
  EXPECT_EQ(membership.get().count_heard(), 4);

  successor.mutable_worker()->set_address("elsewhere");
  membership.heartbeat(4) = successor;
  membership.restart(4);
  EXPECT_EQ(membership.get()[4].record.address(), "elsewhere");
}

void set_disk_wait(pb::Heartbeat& heartbeat, Duration now, Duration lately) {
  heartbeat.set_disk_wait_ms(static_cast<uint32_t>(now / 1ms));
  heartbeat.set_recent_disk_wait_ms(static_cast<uint32_t>(lately / 1ms));
}

TEST(Membership, AWorkerIsDownFromWhenItsDiskHangsUntilItHasAnsweredForAWhile) {
  TestMembership membership({"a", "b"});
  const auto report = [&](Duration now, Duration lately) {
    set_disk_wait(membership.heartbeat(1), now, lately);
    membership.run_for(200ms);
    return membership.get().up();
  };
  EXPECT_THAT(report(7s, 7s), ElementsAre(0, 1));
  EXPECT_THAT(report(9s, 9s), ElementsAre(0));
  EXPECT_THAT(membership.get().info(1).trouble(), ::testing::HasSubstr("its disk hangs"));
  set_disk_wait(membership.heartbeat(0), 5s, 5s);
  EXPECT_THAT(report(0s, 9s), ElementsAre(0));
  EXPECT_THAT(report(0s, 0s), ElementsAre(0, 1));
}

TEST(Membership, DisksThatAreAllBusyAreHungOnlyAfterAMinute) {
  TestMembership membership({"a", "b", "c"});
  set_disk_wait(membership.heartbeat(0), 0s, 6s);
  set_disk_wait(membership.heartbeat(1), 20s, 20s);
  membership.run_for(100ms);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 1, 2));
  for (const WorkerNumber worker : {0, 1, 2}) set_disk_wait(membership.heartbeat(worker), 61s, 61s);
  membership.run_for(200ms);
  EXPECT_THAT(membership.get().up(), IsEmpty());
}

TEST(Membership, DisksThatRestAfterASlowTrialAreNoMeasureForAPromptOne) {
  TestMembership membership({"a", "b", "c"});
  for (const WorkerNumber worker : {0, 1}) membership.heartbeat(worker).set_disk_rests(true);
  set_disk_wait(membership.heartbeat(2), 25s, 25s);
  membership.run_for(200ms);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 1, 2));
  for (const WorkerNumber worker : {0, 1}) membership.heartbeat(worker).set_disk_rests(false);
  membership.run_for(200ms);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 1));
}

TEST(Membership, TheLastWorkerOfADomainIsNotSparedBecauseItsDiskIsFull) {
  TestMembership membership({"a", "a", "a", "b"});
  membership.heartbeat(3).set_cannot_write(true);
  membership.run_for(1s);
  EXPECT_TRUE(membership.get().can_spare([](WorkerNumber worker) { return worker == 0; }));
  EXPECT_FALSE(membership.get().can_spare([](WorkerNumber worker) { return worker == 3; }));
  membership.get().set_draining(3, true);
  EXPECT_THAT(membership.get().leaving(), IsEmpty());
}

TEST(Membership, OnlyUnfinishedJobsMakeDoWithOneDomain) {
  TestMembership membership({"a", "a", "b"});
  membership.context().disks.concede(Spread{2, 1});
  membership.run_for(1s);
  const Membership& farm = membership.get();
  const std::vector<WorkerNumber> holders{0, 1};
  EXPECT_EQ(farm.staying_copies_among(holders, farm.spread_of_jobs()), 2);
  EXPECT_EQ(farm.staying_copies_among(holders), 1);
  EXPECT_EQ(farm.staying_copies_among(holders, farm.spread_of_the_stored()), 1) << "no store works";
}

TEST(Membership, ADrainGivesWayWhileTheRestAreInOneDomain) {
  TestMembership membership({"a", "a", "b", "b"});
  EXPECT_FALSE(membership.get().can_spare([](WorkerNumber worker) { return worker >= 2; }));
  membership.get().set_draining(2, true);
  membership.restart(2);
  EXPECT_THAT(membership.get().leaving(), ElementsAre(2));
  EXPECT_THAT(membership.get().writable(), ElementsAre(0, 1, 3));
  membership.silence(3);
  EXPECT_THAT(membership.get().leaving(), IsEmpty());
  EXPECT_THAT(membership.get().writable(), ElementsAre(0, 1, 2));
}

TEST(Membership, TheHeirToANumberRepeatsNoSessionOrVersionAndIsNotDraining) {
  TestMembership membership({"a", "b", "c"});
  membership.restart(1);
  membership.get().set_draining(1, true);
  const pb::WorkerRecord old = membership.get()[1].record;
  pb::Heartbeat heir = membership.heartbeat(1);
  membership.silence(1);
  membership.get().forget(1);
  EXPECT_EQ(membership.get().known().size(), 2);

  heir.mutable_worker()->set_name("heir");
  membership.heartbeat(1) = heir;
  membership.run_for(1s);
  EXPECT_THAT(membership.get().writable(), ElementsAre(0, 1, 2));
  EXPECT_GT(membership.get()[1].record.session(), old.session());
  EXPECT_GT(membership.get()[1].record.version(), old.version());
}

TEST(Membership, ANumberWhoseRecordIsMissingIsVacant) {
  TestMembership farm({});
  Election::Entries entries;
  for (const uint32_t number : {0, 2, 99'999}) {
    pb::WorkerRecord record;
    record.set_name(fmt::format("worker-{}", number));
    record.set_number(number);
    entries[fmt::format("workers/{:05}", number)] = record.SerializeAsString();
  }
  const Membership membership(farm.context(), entries, [](WorkerNumber) {});
  ASSERT_EQ(membership.size(), 3);
  EXPECT_TRUE(membership[1].record.forgotten());
  EXPECT_EQ(membership.known().at("worker-2"), 2);
}

TEST(Membership, AFarmThatKnowsTwoDomainsTakesNothingNewInOne) {
  TestMembership membership({"a", "a", "b"});
  membership.silence(2, 1min);
  EXPECT_THROW(membership.get().require_writers(), RefusedForNow);
  EXPECT_TRUE(membership.get().are_apart(0, 1)) << "what was acknowledged goes on";
  membership.get().forget(2);
  membership.run_for(1s);
  EXPECT_TRUE(membership.get().can_take_new_data());
}

TEST(Membership, ALinkMustStayBrokenForLongerWhileWorkersAreShortOfCpuTime) {
  TestMembership membership({"a", "b", "c", "d", "e"});
  membership.open_ports();
  outlast_a_silence(membership, 3, 5s);
  membership.heartbeat(3).add_unreachable(4);
  membership.run_for(3s);
  EXPECT_EQ(membership.get().up().size(), 5);
  membership.run_for(6s);
  EXPECT_EQ(membership.get().up().size(), 4);
}

TEST(Membership, TheLinkOfAWorkerThatKeepsAnotherInQuarantineIsTestedToo) {
  TestMembership membership({"a", "b"});
  membership.heartbeat(0).add_unreachable(1);
  membership.heartbeat(1).add_unreachable(0);
  membership.run_for(3s);
  ASSERT_EQ(membership.get().up().size(), 1);
  EXPECT_TRUE(membership.get()[membership.get().up().front()].link_is_suspect);
}

TEST(Membership, OneBrokenLinkDoesNotPutTheOnlyWorkerOfADomainInQuarantine) {
  for (const auto& [from, to] : {std::pair<WorkerNumber, WorkerNumber>{0, 2}, {2, 0}}) {
    TestMembership membership({"a", "a", "b"});
    membership.heartbeat(from).add_unreachable(to);
    membership.run_for(3s);
    EXPECT_THAT(membership.get().up(), ElementsAre(1, 2));
  }
}

// Each of the two reports the other for as long as that one is up, as real workers do.
void run_with_a_broken_link(TestMembership& membership, WorkerNumber a, WorkerNumber b) {
  for (int beat = 0; beat < 100; ++beat) {
    for (const auto& [from, to] : {std::pair(a, b), std::pair(b, a)}) {
      membership.heartbeat(from).clear_unreachable();
      if (membership.get().is_up(to)) membership.heartbeat(from).add_unreachable(to);
    }
    membership.run_for(200ms);
  }
}

TEST(Membership, OfTwoWorkersThatCannotReachEachOtherOneThatCanWriteStaysUp) {
  TestMembership membership({"a", "b"});
  for (const WorkerNumber full : {1, 0, 1}) {
    for (const WorkerNumber worker : {0, 1})
      membership.heartbeat(worker).set_cannot_write(worker == full);
    run_with_a_broken_link(membership, 0, 1);
    EXPECT_THAT(membership.get().writable(), ElementsAre(1 - full));
  }
}

// While it is in quarantine, a real worker tries only its accusers.
TEST(Membership, TheOnlyWorkerOfADomainStaysInQuarantineIfItReachesNobody) {
  TestMembership membership({"a", "a", "b"});
  const Membership& farm = membership.get();
  const auto run_for_beats = [&](int beats, bool reaches_the_first) {
    int changes = 0;
    for (int beat = 0; beat < beats; ++beat) {
      membership.heartbeat(2).clear_unreachable();
      for (const WorkerNumber peer : {0, 1}) {
        membership.heartbeat(peer).clear_unreachable();
        if (peer == 0 && reaches_the_first) continue;
        if (farm.is_up(2)) membership.heartbeat(peer).add_unreachable(2);
        if (farm.is_up(peer) && (farm.is_up(2) || farm[2].quarantine->accusers.contains(peer)))
          membership.heartbeat(2).add_unreachable(peer);
      }
      const std::vector<WorkerNumber> before = farm.up();
      membership.run_for(200ms);
      if (farm.up() != before) ++changes;
    }
    return changes;
  };
  run_for_beats(50, true);
  run_for_beats(300, false);
  EXPECT_EQ(run_for_beats(1000, false), 0);
  EXPECT_THAT(farm.up(), ElementsAre(0, 1));
}

TEST(Membership, NoWorkerChangesPlacesForTheDomainOfADrainingOne) {
  TestMembership membership({"a", "a", "b"});
  membership.get().set_draining(0, true);
  membership.heartbeat(1).add_unreachable(2);
  membership.run_for(3s);
  run_with_a_broken_link(membership, 1, 2);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 1));
}

TEST(Membership, AWorkerInQuarantineChangesPlacesWhenItsDomainHasNoOtherLeft) {
  TestMembership membership({"a", "b", "a", "b"});
  run_with_a_broken_link(membership, 0, 1);
  ASSERT_THAT(membership.get().up(), ElementsAre(1, 2, 3));
  membership.silence(2, 0s);
  run_with_a_broken_link(membership, 0, 1);
  EXPECT_THAT(membership.get().up(), ElementsAre(0, 3));
}

}  // namespace
}  // namespace ferry::testing
