#include "coordinator/schedule/scene_turns.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/sampling/random.h"
#include "base/units.h"

namespace ferry {
namespace {

constexpr Duration kTurn = SceneTurns::kLeastTurn;
constexpr Duration kTick = 100ms;

// Workers have room for 100 bytes, of which indices may take 10 and replicas keep 12.
class SceneTurnsTest : public ::testing::Test {
 protected:
  void claim(uint32_t job, const std::string& scene, uint64_t bytes, bool is_small = false,
             uint64_t index_bytes = 1) {
    claims_.push_back({job, scene, scene, {bytes, index_bytes}, is_small});
  }
  void finish(uint32_t job) {
    std::erase_if(claims_, [&](const auto& claim) { return claim.job == job; });
  }
  void put_first(uint32_t job) {
    std::stable_partition(claims_.begin(), claims_.end(),
                          [&](const auto& claim) { return claim.job == job; });
  }

  // The jobs that are traced at the end of it.
  std::set<uint32_t> pass(Duration time = kTick) {
    std::set<uint32_t> traced;
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += kTick;
      reasons_ = turns_.review(claims_, {100, 10, 12}, now_);
      traced.clear();
      for (SceneTurns::Claim& claim : claims_) {
        claim.is_tracing = !reasons_.contains(claim.job);
        claim.has_progress = claim.is_tracing && !is_slow_;
        if (claim.is_tracing) traced.insert(claim.job);
      }
    }
    return traced;
  }

  bool is_slow_ = false;
  SceneTurns turns_;
  std::vector<SceneTurns::Claim> claims_;
  std::map<uint32_t, std::string> reasons_;
  Instant now_ = Instant() + 1h;
};

using Jobs = std::set<uint32_t>;

TEST_F(SceneTurnsTest, ScenesThatFitTogetherNeverWait) {
  claim(1, "a", 50);
  pass();
  claim(2, "b", 30);
  claim(3, "c", 20);
  claim(4, "a", 50);
  EXPECT_EQ(pass(), (Jobs{1, 2, 3, 4}));
  EXPECT_EQ(pass(10 * kTurn), (Jobs{1, 2, 3, 4}));
}

TEST_F(SceneTurnsTest, OneSceneAloneAlwaysFits) {
  claim(1, "a", 500, false, 50);
  EXPECT_EQ(pass(), Jobs{1});
}

TEST_F(SceneTurnsTest, ABetterClaimWaitsForTheEndOfTheTurn) {
  claim(1, "a", 60);
  pass();
  claim(2, "b", 60);
  put_first(2);
  EXPECT_EQ(pass(kTurn - kTick), Jobs{1});
  EXPECT_EQ(reasons_.at(2),
            "scene b waits for its turn: it does not fit in the workers' memory beside a");
  EXPECT_EQ(pass(), Jobs{2});
}

TEST_F(SceneTurnsTest, AWorseClaimWaitsUntilItIsOverdueOrTheSeatIsFree) {
  claim(1, "a", 60);
  claim(2, "b", 60);
  EXPECT_EQ(pass(SceneTurns::kPatience * kTurn), Jobs{1});
  EXPECT_EQ(pass(), Jobs{2});
  finish(2);
  EXPECT_EQ(pass(), Jobs{1});
}

TEST_F(SceneTurnsTest, ATurnIsLongEnoughToPayForTheUnitsThatItsEndThrowsAway) {
  is_slow_ = true;
  claim(1, "a", 60);
  pass(kTurn);
  claim(2, "b", 60);
  put_first(2);
  is_slow_ = false;
  EXPECT_EQ(pass(1s), Jobs{2});
  put_first(1);
  EXPECT_EQ(pass(kTurn), Jobs{1});
  put_first(2);
  EXPECT_EQ(pass(2 * kTurn), Jobs{1});
  EXPECT_EQ(pass(3 * kTurn), Jobs{2});
}

TEST_F(SceneTurnsTest, OnlyAsManyMakeWayAsMust) {
  claim(1, "a", 40);
  claim(2, "b", 40);
  pass(kTurn);
  claim(3, "c", 60);
  put_first(3);
  EXPECT_EQ(pass(), (Jobs{1, 3}));
}

TEST_F(SceneTurnsTest, ASceneThatFitsInTheGapIsTracedButHoldsNobodyUp) {
  claim(1, "a", 60);
  claim(2, "b", 90);
  claim(3, "c", 30);
  EXPECT_EQ(pass(), (Jobs{1, 3}));
  finish(1);
  EXPECT_EQ(pass(), Jobs{2});
}

TEST_F(SceneTurnsTest, SmallJobsVisitInRoundsAndThenLeaveTheSeatedInPeace) {
  claim(1, "a", 80);
  claim(9, "tiny", 10);
  claim(2, "b", 90);
  claim(3, "b", 90, true);
  claim(4, "c", 90, true);
  EXPECT_EQ(pass(1s), (Jobs{3, 9}));
  claim(5, "b", 90, true);
  EXPECT_EQ(pass(), (Jobs{3, 9}));
  finish(3);
  EXPECT_EQ(pass(900ms), (Jobs{4, 9}));
  finish(4);
  EXPECT_EQ(pass(), (Jobs{1, 9}));
  EXPECT_EQ(pass(2s - kTick), (Jobs{1, 9}));
  EXPECT_EQ(pass(), (Jobs{5, 9}));
}

TEST_F(SceneTurnsTest, AFloodOfSmallJobsLeavesTheSeatedHalfTheTime) {
  claim(0, "a", 90);
  int ticks = 0;
  for (uint32_t job = 1; job <= 600; ++job) {
    if (claims_.size() < 3) claim(job, std::to_string(job), 90, true);
    const Jobs traced = pass();
    ticks += traced.contains(0) ? 1 : 0;
    if (job % 4 == 0 && !traced.contains(0)) finish(*traced.begin());
  }
  EXPECT_GE(ticks, 290);
  EXPECT_LE(ticks, 400);
}

TEST_F(SceneTurnsTest, ASmallJobStopsNobodyIfOnlyReplicasMustMakeWay) {
  claim(1, "a", 60);
  claim(2, "b", 60);
  claim(3, "b", 60, true);
  for (SceneTurns::Claim& claim : claims_) claim.size.replica_bytes = 16;
  EXPECT_EQ(pass(), (Jobs{1, 3}));
  for (SceneTurns::Claim& claim : claims_) claim.size.replica_bytes = 15;
  EXPECT_EQ(pass(), Jobs{3});
}

TEST_F(SceneTurnsTest, AGuestWaitsForASmallJobWithABetterClaim) {
  claim(1, "a", 80, true);
  claim(2, "a", 80);
  pass();
  claim(3, "b", 80, true);
  EXPECT_EQ(pass(1s), (Jobs{1, 2}));
  finish(1);
  EXPECT_EQ(pass(), Jobs{3});
}

TEST_F(SceneTurnsTest, TheBestClaimOfAllCutsShortTheRestAfterALongRound) {
  claim(1, "a", 80);
  claim(2, "b", 80, true);
  EXPECT_EQ(pass(3s), Jobs{2});
  finish(2);
  pass();
  claim(3, "b", 80, true);
  put_first(3);
  EXPECT_EQ(pass(kTurn / 5 - kTick), Jobs{1});
  EXPECT_EQ(pass(), Jobs{3});
}

TEST_F(SceneTurnsTest, ASceneIsNotStoppedBeforeItHasSomethingToShow) {
  is_slow_ = true;
  claim(1, "a", 60);
  pass();
  claim(2, "b", 60, true);
  put_first(2);
  EXPECT_EQ(pass(kTick), Jobs{1});
  EXPECT_EQ(pass(SceneTurns::kLongestTurn - 2 * kTick), Jobs{1});
  EXPECT_EQ(pass(), Jobs{2});
  EXPECT_EQ(pass(10 * kTurn), Jobs{2});
  is_slow_ = claims_[0].is_small = false;
  EXPECT_EQ(pass(2 * kTick), Jobs{1});
}

TEST_F(SceneTurnsTest, IndicesMustFitTogetherToo) {
  claim(1, "a", 20, false, 6);
  claim(2, "b", 20, false, 6);
  EXPECT_EQ(pass(), Jobs{1});
}

TEST_F(SceneTurnsTest, NoWaitIsLongerThanTheBoundWhateverTheOrderOfClaims) {
  constexpr uint32_t kScenes = 7;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    claims_.clear();
    pass();
    std::map<uint32_t, Instant> last_traced;
    for (uint32_t job = 0; job < kScenes; ++job) {
      claim(job, std::to_string(job), 10 + random.below(90));
      last_traced[job] = now_;
    }
    for (int tick = 0; tick < 3000; ++tick) {
      if (random.chance(0.1f)) put_first(random.below(3));
      for (const uint32_t job : pass()) last_traced[job] = now_;
      uint64_t bytes = 0;
      for (const SceneTurns::Claim& claim : claims_) {
        bytes += claim.is_tracing ? claim.size.bytes : 0;
        ASSERT_LE(now_ - last_traced[claim.job], (SceneTurns::kPatience + kScenes - 1) * kTurn);
      }
      ASSERT_LE(bytes, 100);
    }
  }
}

TEST(SceneTurns, ATurnGrowsWithTheScene) {
  EXPECT_EQ(SceneTurns::turn_for({kMegabyte}), SceneTurns::kLeastTurn);
  EXPECT_GT(SceneTurns::turn_for({kGigabyte}), 10 * SceneTurns::kLeastTurn);
  EXPECT_EQ(SceneTurns::turn_for({100 * kGigabyte}), SceneTurns::kLongestTurn);
}

}  // namespace
}  // namespace ferry
