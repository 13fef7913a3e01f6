#include "coordinator/schedule/fair_share.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ferry {
namespace {

constexpr double kStep = 0.05;
constexpr double kHorizon = FairShare::kHorizon;

// A farm that gives all its time to the first in line, except that its workers take the first
// passes of the jobs in hand before all else.
class IdealFarm {
 public:
  uint32_t submit(const std::string& artist, double work, int32_t priority = 0) {
    claims_.push_back({++last_job_, artist, priority, work, work / 64});
    return last_job_;
  }

  void run(double seconds) {
    for (const double end = now + seconds; now < end - kStep / 2;) step();
  }
  // Returns how long that took.
  double finish(uint32_t job) {
    const double start = now;
    while (!ended_at.contains(job)) step();
    return ended_at[job] - start;
  }
  std::vector<Place> line() { return share_.line_up(claims_); }

  double now = 0;
  std::map<std::string, double> had;
  std::map<uint32_t, double> previewed_at;
  std::map<uint32_t, double> ended_at;

 private:
  std::vector<Claim>::iterator next_to_trace(const std::vector<Place>& places) {
    std::map<std::string, size_t> in_hand;
    for (const Place& place : places) {
      const auto claim = std::ranges::find(claims_, place.job, &Claim::job);
      if (++in_hand[claim->artist] <= FairShare::kJobsInHand && claim->work_to_preview > 0)
        return claim;
    }
    return std::ranges::find(claims_, places[0].job, &Claim::job);
  }

  void step() {
    now += kStep;
    const std::vector<Place> places = line();
    if (places.empty()) return;
    const auto first = next_to_trace(places);
    share_.charge(first->artist, kStep);
    had[first->artist] += kStep;
    first->work_to_preview = std::max(0.0, first->work_to_preview - kStep);
    if (first->work_to_preview == 0) previewed_at.try_emplace(first->job, now);
    if ((first->work_left -= kStep) > kStep / 2) return;
    ended_at[first->job] = now;
    claims_.erase(first);
  }

  FairShare share_;
  std::vector<Claim> claims_;
  uint32_t last_job_ = 0;
};

TEST(FairShare, ArtistsGetEqualTimeWhateverTheirJobsAndPriorities) {
  IdealFarm farm;
  for (int i = 0; i < 300; ++i) farm.submit("flood", 1, 1000);
  farm.submit("ann", 500);
  farm.submit("bob", 500, -5);
  farm.submit("bob", 500, -5);
  farm.run(300);
  for (const auto& [artist, had] : farm.had) EXPECT_NEAR(had, 100, kHorizon) << artist;
}

TEST(FairShare, ADraftHasTheWholeFarmBesideAnyonesFinal) {
  IdealFarm farm;
  for (int artist = 0; artist < 10; ++artist) farm.submit(std::to_string(artist), 100);
  farm.run(60);
  EXPECT_NEAR(farm.finish(farm.submit("newcomer", 2)), 2, 2 * kStep);
  EXPECT_NEAR(farm.finish(farm.submit("3", 2)), 2, 2 * kStep);
}

TEST(FairShare, ADraftStaysAheadOfFinalsThatOnlyLackTheirPreviews) {
  const std::vector<Claim> claims = {{1, "ann", 0, 10, 0.01}, {2, "bob", 0, 1, 0}};
  EXPECT_EQ(FairShare().line_up(claims).at(0).job, 2);
}

TEST(FairShare, ABriefJobGoesFirstThoughItsArtistHasUsedUpTheHorizon) {
  const std::vector<Claim> claims = {{1, "ann", 0, 100, 0}, {2, "bob", 0, 0.05, 0.05}};
  for (const auto& [lead, first] : {std::pair{kHorizon + 1, 2U}, {2 * kHorizon, 1U}}) {
    FairShare share;
    share.line_up(claims);
    share.charge("bob", lead);
    EXPECT_EQ(share.line_up(claims).at(0).job, first) << lead;
  }
}

TEST(FairShare, AFinalGetsItsPreviewAtOnceAndThenOnlyItsShare) {
  IdealFarm farm;
  farm.submit("ann", 1000);
  farm.run(100);
  const uint32_t late = farm.submit("bob", 128);
  farm.run(40);
  EXPECT_NEAR(farm.previewed_at.at(late), 102, 2 * kStep);
  EXPECT_NEAR(farm.had["bob"], 20, 1);
}

TEST(FairShare, DraftsOneAfterAnotherLeaveAFinalItsHalf) {
  for (const bool under_new_names : {false, true}) {
    IdealFarm farm;
    farm.submit("ann", 1000);
    for (int i = 0; farm.now < 400; ++i)
      farm.finish(farm.submit(under_new_names ? std::to_string(i) : "bob", 1));
    // Those who still owe for their drafts have a share too, out of which they pay.
    EXPECT_GT(farm.had["ann"], under_new_names ? 10 : 200 - kHorizon);
  }
}

TEST(FairShare, TimeOnAnIdleFarmIsNeitherOwedNorSaved) {
  IdealFarm farm;
  farm.finish(farm.submit("bob", 1));
  farm.submit("ann", 1000);
  farm.run(300);
  farm.had.clear();
  farm.submit("bob", 100);
  farm.run(20);
  EXPECT_NEAR(farm.had["ann"], 10, 1);
}

TEST(FairShare, OneArtistsJobsGoByPriorityAndThenInOrder) {
  IdealFarm farm;
  const std::vector<uint32_t> jobs = {farm.submit("ann", 25), farm.submit("ann", 20),
                                      farm.submit("ann", 1, -1), farm.submit("ann", 60, 1)};
  farm.run(200);
  EXPECT_LT(farm.ended_at[jobs[3]], 61);
  EXPECT_LT(farm.ended_at[jobs[0]], farm.ended_at[jobs[1]]);
  EXPECT_LT(farm.ended_at[jobs[1]], farm.ended_at[jobs[2]]);
}

TEST(FairShare, AnArtistsOwnDraftsLeaveTheirFinalInHand) {
  IdealFarm farm;
  const uint32_t final = farm.submit("ann", 100);
  for (int i = 0; i < 20; ++i) farm.submit("ann", 1);
  EXPECT_EQ(farm.line().at(FairShare::kJobsInHand - 1).job, final);
}

TEST(FairShare, AJobThatGoesFirstForItsPreviewIsNotExpectedToEndFirst) {
  IdealFarm farm;
  farm.submit("ann", 10);
  farm.run(1);
  const uint32_t second = farm.submit("ann", 10);
  const Place first = farm.line().at(0);
  EXPECT_EQ(first.job, second);
  EXPECT_NEAR(first.ends_after, 19, kStep);
}

TEST(FairShare, EstimatesComeTrueIfNoOtherJobComes) {
  IdealFarm farm;
  for (int i = 0; i < 12; ++i) farm.submit("flood", 5);
  farm.submit("ann", 90);
  farm.submit("bob", 32.5);
  farm.submit("bob", 40);
  farm.submit("cy", 3);
  farm.run(2);
  const std::vector<Place> line = farm.line();
  farm.run(300);
  for (const Place& place : line) {
    EXPECT_NEAR(farm.ended_at.at(place.job), 2 + place.ends_after, 2.5) << place.job;
    if (farm.previewed_at.at(place.job) < 2 + kHorizon) continue;
    EXPECT_NEAR(farm.previewed_at.at(place.job), 2 + place.starts_after, 2.5) << place.job;
  }
}

}  // namespace
}  // namespace ferry
