#include "cli/doctor/farm_checks.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/units.h"
#include "support/fake_coordinator.h"

namespace ferry {
namespace {

using ::testing::HasSubstr;
using Verdict = Findings::Verdict;

// What tests/system/ops/test_doctor.py cannot easily do to a real farm.
class FarmChecks : public testing::Test {
 protected:
  FarmChecks() {
    for (Visit& visit : visits_) {
      pb::CoordinatorInfo& info = visit.info.emplace();
      for (int i = 0; i < 3; ++i) info.add_etcd()->set_up(true);
    }
    visits_[1].info->set_term(7);
    for (int i = 0; i < 12; ++i) {
      pb::WorkerInfo& worker = *farm().add_workers();
      worker.set_name(fmt::format("w{}", i));
      worker.set_domain(fmt::format("rack{}", i % 2));
      worker.set_up(true);
      worker.set_free_bytes(100 * kGigabyte);
    }
    EXPECT_EQ(check_farm(visits_).worst(), Verdict::kFine);
  }

  pb::FarmInfo& farm() { return *visits_[1].info->mutable_farm(); }

  void expect(Verdict verdict, const std::string& words) {
    const Findings findings = check_farm(visits_);
    EXPECT_EQ(findings.worst(), verdict);
    EXPECT_THAT(findings.text(), HasSubstr(words));
  }

  std::vector<Visit> visits_{{"http://a"}, {"http://b"}};
};

TEST_F(FarmChecks, AStandbyOfAnotherVersionIsAProblem) {
  visits_[0].info->set_kernel(0xabc);
  expect(Verdict::kProblem, "has the kernel 0000000000000abc");
}

TEST_F(FarmChecks, AnImageThatCannotBeFetchedIsAProblemForAsLongAsItWasPromised) {
  pb::JobInfo& job = *farm().add_jobs();
  job.set_state(pb::JobInfo::DONE);
  job.set_unfetchable("its sky was lost");
  job.set_reason(job.unfetchable());
  job.set_kept_seconds(60);
  expect(Verdict::kProblem, "its sky was lost");
  job.set_kept_seconds(0);
  expect(Verdict::kWarning, "its sky was lost");
}

TEST_F(FarmChecks, AStandbyThatReachesNoEtcdMemberIsAProblem) {
  for (pb::EtcdMemberInfo& member : *visits_[0].info->mutable_etcd()) member.set_up(false);
  expect(Verdict::kProblem, "reaches no etcd member");
}

TEST_F(FarmChecks, ACoordinatorWithAnotherKeyIsAProblem) {
  for (Visit& visit : visits_) visit.info->set_key_fingerprint("one");
  EXPECT_EQ(check_farm(visits_).worst(), Verdict::kFine);
  visits_[0].info->set_key_fingerprint("another");
  expect(Verdict::kProblem, "has another farm.key");
}

TEST_F(FarmChecks, ACoordinatorThatKnowsOneEtcdMemberIsAProblem) {
  visits_[0].info->mutable_etcd()->DeleteSubrange(1, 2);
  expect(Verdict::kProblem, "knows only 1 etcd member");
}

TEST_F(FarmChecks, TheLossOfOneOfTwoDomainsIsAProblem) {
  for (int i = 0; i < 12; i += 2) farm().mutable_workers(i)->set_up(false);
  expect(Verdict::kProblem, "all in one failure domain, so new jobs are refused");
}

TEST_F(FarmChecks, AFarmWithAStoreTakesJobsWithNoWorker) {
  farm().mutable_store()->set_location("/mnt/share");
  farm().clear_workers();
  expect(Verdict::kWarning, "so jobs wait");
}

TEST_F(FarmChecks, AJobThatNobodyPausedIsAProblem) {
  pb::JobInfo& job = *farm().add_jobs();
  job.set_state(pb::JobInfo::PAUSED);
  job.set_reason("its shot has no copy");
  expect(Verdict::kProblem, "is paused: its shot has no copy");
  job.set_paused_by_request(true);
  expect(Verdict::kFine, "12 of 12 are up");
}

TEST_F(FarmChecks, ADeposedLeaderIsNotBelieved) {
  visits_[0].info->set_term(6);
  visits_[0].info->mutable_farm()->add_workers();
  expect(Verdict::kFine, "12 of 12 are up");
}

TEST_F(FarmChecks, AQueueThatIsNearlyFull) {
  farm().mutable_room()->set_most_unfinished_jobs(100);
  farm().mutable_room()->set_unfinished_jobs(90);
  expect(Verdict::kFine, "90 of 100 unfinished");
  farm().mutable_room()->set_unfinished_jobs(91);
  expect(Verdict::kWarning, "Submits will be refused");
}

TEST_F(FarmChecks, Clocks) {
  farm().mutable_workers(3)->set_clock_offset(-60);
  expect(Verdict::kWarning, "differ from the leader: w3.");
  visits_[0].clock_offset = 90;
  expect(Verdict::kWarning, "http://a differs from this machine by +90 s");
}

TEST_F(FarmChecks, LopsidedDomains) {
  for (int i = 2; i < 12; ++i) farm().mutable_workers(i)->set_domain("rack0");
  expect(Verdict::kWarning, "'rack0' has 11 of 12 workers");
  farm().mutable_workers(1)->set_domain("rack0");
  expect(Verdict::kWarning, "all workers are in 'rack0'");
}

TEST_F(FarmChecks, HungAndVerySlowDisksAreNamed) {
  farm().mutable_workers(1)->set_up(false);
  farm().mutable_workers(1)->set_disk_hangs(true);
  farm().mutable_workers(1)->set_trouble("its disk hangs");
  farm().mutable_workers(2)->set_disk_wait_s(12);
  expect(Verdict::kWarning, "disk hangs: w1.");
  expect(Verdict::kWarning, "very slow to answer: w2.");
}

TEST_F(FarmChecks, AMachineInQuarantineIsNamedOnceWithItsFault) {
  for (const int index : {2, 4}) {
    pb::WorkerInfo& worker = *farm().mutable_workers(index);
    worker.set_up(false);
    worker.set_quarantine(pb::WorkerInfo::SLOW_DISK);
    worker.set_trouble("the disk of its machine oak is slow");
  }
  expect(Verdict::kWarning, "in quarantine: w2, w4 (the disk of its machine oak is slow).");
  expect(Verdict::kWarning, "Check that disk");
  EXPECT_THAT(check_farm(visits_).text(), ::testing::Not(HasSubstr("cut off")));
}

TEST_F(FarmChecks, SlowAndFullWorkersAreNamedUpToAFew) {
  for (int i = 0; i < 10; ++i) farm().mutable_workers(i)->set_slow(true);
  farm().mutable_workers(10)->set_cannot_write(true);
  farm().mutable_workers(11)->set_free_bytes(kMegabyte);
  expect(Verdict::kWarning, "slow: w0, w1, w2, w3, w4, w5, w6, w7 and 2 more.");
  expect(Verdict::kWarning, "disk full or failing: w10.");
  expect(Verdict::kWarning, "of disk left: w11.");
}

TEST_F(FarmChecks, AStalledJobIsAProblem) {
  pb::JobInfo& job = *farm().add_jobs();
  job.set_job(7);
  job.set_stalled(true);
  job.set_reason("its rays are lost");
  expect(Verdict::kProblem, "job 7 is stalled: its rays are lost");
}

TEST(VisitCoordinators, AsksAgainWhileTheTokensAreBeingCopied) {
  for (const bool is_turned_away : {false, true}) {
    std::atomic<int> visits = 0;
    FakeCoordinator coordinator([&](const pb::ApiRequest& request) {
      pb::ApiResponse response;
      if (!request.has_coordinator() || visits++ > 0) return response;
      if (is_turned_away) return api_refusal(pb::ApiResponse::UNAVAILABLE, "it lost this token");
      response.mutable_coordinator()->set_tokens_trouble("half a line");
      return response;
    });
    const Visit visit = visit_coordinators({{coordinator.url()}}).at(0);
    ASSERT_TRUE(visit.info);
    EXPECT_EQ(visit.info->tokens_trouble(), "");
  }
}

}  // namespace
}  // namespace ferry
