#include "cli/output/explanation_report.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/api/time_spent.h"

namespace ferry {
namespace {

// Ten seconds, in which `shape` says what each worker did.
pb::Explanation frame_on(int workers, const std::function<void(int, pb::TimeSpent&)>& shape) {
  pb::Explanation explanation;
  explanation.mutable_timeline()->set_nearly_done(9.5);
  explanation.mutable_timeline()->set_ended(10);
  for (int i = 0; i < workers; ++i) {
    pb::Explanation::Worker& worker = *explanation.add_workers();
    worker.set_name(fmt::format("w{}", i));
    pb::TimeSpent& time = *worker.mutable_time();
    shape(i, time);
    time.mutable_working()->set_tracing(10 - total_seconds(time));
    add_seconds(time, 1, *explanation.mutable_time());
  }
  return explanation;
}

bool mentions(const std::string& text, const char* words) {
  return text.find(words) != std::string::npos;
}

TEST(Findings, AGoodFrameHasNone) {
  const auto shape = [](int, pb::TimeSpent& time) { time.mutable_working()->set_network(0.5); };
  EXPECT_TRUE(findings(frame_on(8, shape)).empty());
}

TEST(Findings, TheCostliestComesFirst) {
  const auto found = findings(frame_on(8, [](int worker, pb::TimeSpent& time) {
    time.mutable_working()->set_paging(2);
    if (worker > 0) time.mutable_waiting()->set_for_rays(6);
  }));
  ASSERT_EQ(found.size(), 2);
  EXPECT_TRUE(mentions(found[0], "w0 did 2.1 times")) << found[0];
  EXPECT_TRUE(mentions(found[1], "textures took 20%")) << found[1];
}

// As measured on 400 workers: two died at the start, and the others waited for their rays.
TEST(Findings, ALossIsNamedAndNothingElseIsBlamedForIt) {
  pb::Explanation explanation = frame_on(400, [](int, pb::TimeSpent& time) {
    time.mutable_waiting()->set_for_rays(6);
    time.set_held_up(0.6);
  });
  pb::TimeSpent& lost = *explanation.mutable_workers(399)->mutable_time();
  lost.Clear();
  lost.mutable_working()->set_tracing(0.1);
  lost.set_held_up(0.2);
  explanation.mutable_timeline()->set_nearly_done(4);
  pb::Incident& loss = *explanation.add_incidents();
  loss.set_after(1.5);
  loss.set_workers(8);
  loss.add_names("w398");
  loss.add_names("w399");

  const auto found = findings(explanation);
  ASSERT_EQ(found.size(), 3);
  EXPECT_TRUE(
      mentions(found[0], "After 1.5 s, with 0% done, the farm lost workers w398, w399 and 6 more"))
      << found[0];
  for (size_t i = 1; i < found.size(); ++i)
    EXPECT_TRUE(mentions(found[i], "The loss of workers is the likely cause")) << found[i];
}

// As measured on 400 workers, in a frame that lost its leader.
TEST(Findings, AnElectionAndSheddingAreNamedAndSharedCoresAreNot) {
  pb::Explanation explanation = frame_on(
      400, [](int worker, pb::TimeSpent& time) { time.set_held_up(worker == 7 ? 3.1 : 1.1); });
  explanation.set_retried_share(0.55);
  explanation.mutable_retries()->set_shed(0.54);
  pb::Incident& election = *explanation.add_incidents();
  election.set_kind(pb::Incident::ELECTION);
  election.add_names("c2");

  const auto found = findings(explanation);
  ASSERT_EQ(found.size(), 2);
  EXPECT_TRUE(mentions(found[0], "an election made c2 the leader")) << found[0];
  EXPECT_TRUE(mentions(found[1], "54% of the paths were traced twice because of shedding"))
      << found[1];
}

// As measured on 400 workers: the busiest did 1.6 times the mean's work, and was itself idle for a
// third of the time.
pb::Explanation frame_of_full_homes() {
  return frame_on(400, [](int worker, pb::TimeSpent& time) {
    time.mutable_waiting()->set_for_rays(1);
    time.mutable_waiting()->set_for_pieces(worker == 0 ? 2.3 : 4.8);
  });
}

TEST(Findings, FullHomesAreNotBlamedOnAWorkerThatWasIdleToo) {
  const auto found = findings(frame_of_full_homes());
  ASSERT_EQ(found.size(), 1);
  EXPECT_TRUE(mentions(found[0], "58%, mostly because their homes could open no more")) << found[0];
  EXPECT_TRUE(mentions(found[0], "round trips")) << found[0];
}

TEST(Findings, ABadNetworkIsNamedAndNeitherRegionsNorMemoryAre) {
  pb::Explanation explanation = frame_of_full_homes();
  explanation.mutable_timeline()->set_nearly_done(7);
  explanation.mutable_time()->mutable_working()->set_network(700);
  explanation.mutable_troubles()->set_broken_links(1);
  explanation.mutable_troubles()->set_late_messages(9000);
  explanation.mutable_troubles()->set_silent_pieces(1400);
  const auto found = findings(explanation);
  ASSERT_EQ(found.size(), 5);
  EXPECT_TRUE(mentions(found[0], "1 link broke, and 9000 messages waited over")) << found[0];
  EXPECT_TRUE(mentions(found[1], "1400 pieces of tiles started again")) << found[1];
  for (const std::string& finding : found) {
    EXPECT_TRUE(mentions(finding, "network")) << finding;
    EXPECT_FALSE(mentions(finding, "memory") || mentions(finding, "region")) << finding;
  }
}

TEST(Findings, OneLateMessageIsToldButDoesNotExplainMinutesOfWaiting) {
  pb::Explanation explanation = frame_on(8, [](int, pb::TimeSpent&) {});
  for (pb::Explanation::Worker& worker : *explanation.mutable_workers())
    worker.mutable_time()->mutable_waiting()->set_for_memory(100);
  explanation.mutable_time()->mutable_waiting()->set_for_memory(800);
  explanation.mutable_troubles()->set_late_messages(1);
  const auto found = findings(explanation);
  ASSERT_EQ(found.size(), 2);
  EXPECT_TRUE(mentions(found[0], "1 message waited")) << found[0];
  EXPECT_TRUE(mentions(found[1], "More memory")) << found[1];
}

TEST(ExplanationReport, AThousandWorkersFitOnAPageThatNamesTheSlowest) {
  const std::string text =
      report_explanation({}, frame_on(1000, [](int worker, pb::TimeSpent& time) {
                           time.set_held_up(worker == 567 ? 9 : 0);
                         }));
  EXPECT_LT(std::ranges::count(text, '\n'), 60);
  EXPECT_TRUE(mentions(text, "w567 had work but could not run for 90%")) << text;
  EXPECT_TRUE(mentions(text, "\nw567 ")) << text;
}

}  // namespace
}  // namespace ferry
