#include "coordinator/film/film_ledger.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class FilmLedgerTest : public ::testing::Test {
 protected:
  // Of the first tile.
  void report(WorkerNumber worker, std::initializer_list<uint32_t> counts) {
    pb::JobReport report;
    for (const uint32_t count : counts) {
      report.add_tiles(0);
      report.add_samples(count);
    }
    film.hear(worker, report);
  }

  std::map<WorkerNumber, pb::TilePlan> keepers_of(uint32_t tile) {
    film.publish(nullptr, ++revision, true);
    EXPECT_EQ(broken_invariant(film), "");
    std::map<WorkerNumber, pb::TilePlan> keepers;
    for (const WorkerNumber worker : membership.get().up()) {
      pb::JobPlan plan;
      film.plan_for(worker, 0, plan);
      for (const pb::TilePlan& duty : plan.tiles()) {
        if (duty.tile() == tile && duty.duty() != pb::TilePlan::NONE) keepers[worker] = duty;
      }
    }
    return keepers;
  }

  TestMembership membership{{"a", "a", "b", "c"}};
  FilmLedger film{membership.get(), {{0, 0, 64, 64}, kTileSide}, 16, {}};
  uint64_t revision = 0;
};

TEST_F(FilmLedgerTest, ACountNeedsTheSameStateInTwoDomains) {
  report(0, {1, 4, 8});
  report(1, {1, 4, 8});
  report(3, {16});
  EXPECT_THAT(film.recordable(), ElementsAre(0, 0, 0, 0));
  report(2, {1, 4});
  EXPECT_THAT(film.recordable(), ElementsAre(4, 0, 0, 0));
  membership.silence(2);
  EXPECT_THAT(film.recordable(), ElementsAre(0, 0, 0, 0));
}

TEST_F(FilmLedgerTest, AFarmOfThreeCopiesRecordsACountOnThree) {
  membership.options().copies = 3;
  film.mend(false);
  for (const WorkerNumber worker : {0, 2}) report(worker, {4, 8});
  report(3, {4});
  EXPECT_EQ(film.recordable()[0], 4);
}

TEST_F(FilmLedgerTest, OneCopyCountsOnlyOnceItsWorkerHasLongBeenAlone) {
  report(0, {4});
  for (const WorkerNumber worker : {1, 2, 3}) membership.silence(worker);
  EXPECT_EQ(film.recordable()[0], 0);
  EXPECT_THROW(membership.get().require_writers(), RefusedForNow);
  membership.run_for(30s);
  EXPECT_EQ(film.recordable()[0], 4);
  EXPECT_THROW(membership.get().require_writers(), RefusedForNow);
}

TEST_F(FilmLedgerTest, ACountStandsWhenItsStatesAreLost) {
  report(0, {8});
  report(2, {8});
  film.set_recorded(film.recordable());
  report(0, {});
  EXPECT_THAT(film.holders(0), ElementsAre(2));
  EXPECT_THAT(film.lost_tiles(), IsEmpty());

  report(0, {1});
  report(2, {1});
  EXPECT_THAT(film.lost_tiles(), ElementsAre(0));
  EXPECT_EQ(film.recordable()[0], 8);
}

TEST_F(FilmLedgerTest, AKeeperThatRefusesACallIsReplacedBeforeItsSilenceWouldTell) {
  report(0, {8});
  report(2, {8});
  film.set_recorded(film.recordable());
  membership.silence(2, 400ms);
  EXPECT_THAT(film.holders(0), ElementsAre(0, 2));
  membership.run_for(1400ms);
  EXPECT_THAT(film.holders(0), ElementsAre(0));
}

TEST_F(FilmLedgerTest, AnAbsentKeeperIsAwaitedOnlyIfItHadTheState) {
  for (const WorkerNumber worker : {0, 2}) report(worker, {16});
  film.set_recorded(film.recordable());
  film.mend(true);
  membership.stop(2);
  film.mend(true);
  EXPECT_FALSE(keepers_of(0).contains(3));
  report(2, {});
  film.mend(true);
  EXPECT_TRUE(keepers_of(0).contains(3));
}

TEST_F(FilmLedgerTest, IgnoresStatesThatTheJobCannotHave) {
  pb::JobReport wild;
  for (const uint32_t tile : {0, 4}) wild.add_tiles(tile);
  for (const uint32_t count : {17, 1}) wild.add_samples(count);
  film.hear(0, wild);
  EXPECT_FALSE(film.is_started());
}

TEST_F(FilmLedgerTest, EveryTileHasTwoKeepersApartBeforeAndAfterALoss) {
  film.deal();
  for (const bool lose_one : {false, true}) {
    if (lose_one) membership.silence(2);
    EXPECT_TRUE(film.mend(false));
    EXPECT_FALSE(film.mend(false));
    for (uint32_t tile = 0; tile < 4; ++tile) {
      const auto keepers = keepers_of(tile);
      ASSERT_EQ(keepers.size(), 2);
      EXPECT_TRUE(membership.get().are_apart(keepers.begin()->first, keepers.rbegin()->first));
      EXPECT_NE(keepers.begin()->second.duty(), keepers.rbegin()->second.duty());
    }
  }
}

TEST_F(FilmLedgerTest, ANewLeaderPrefersTheWorkersThatHaveTheTile) {
  report(3, {4, 8});
  report(1, {4});
  film.mend(false);
  const auto keepers = keepers_of(0);
  EXPECT_EQ(keepers.at(3).duty(), pb::TilePlan::FIRST);
  EXPECT_EQ(keepers.at(1).best(), 8);
  EXPECT_EQ(keepers.at(1).source(), 3);
}

TEST_F(FilmLedgerTest, ALoneHeirIsGivenTheRecordedStateBeforeALaterOne) {
  for (const WorkerNumber worker : {0, 2}) report(worker, {4});
  film.set_recorded(film.recordable());
  report(0, {4, 8});
  for (const WorkerNumber worker : {0, 1, 2}) membership.heartbeat(worker).set_has_notice(true);
  membership.run_for(200ms);
  film.mend(false);
  EXPECT_EQ(keepers_of(0).at(3).best(), 4);
  report(3, {4});
  EXPECT_EQ(keepers_of(0).at(3).best(), 8);
  EXPECT_EQ(film.count_relying_on(0, false), 0);
}

TEST(FilmLedger, TilesThatMoveForANewcomerStayOnNeighbours) {
  constexpr WorkerNumber kNewcomer = 19;
  TestMembership workers(std::vector<std::string>(kNewcomer, "host"));
  const Ring before = workers.get().ring();
  FilmLedger film(workers.get(), {{0, 0, 512, 384}, kTileSide}, 16, {});
  for (const uint32_t round : {1, 2}) {
    film.deal();
    film.mend(false);
    film.publish(nullptr, round, true);
    for (const WorkerNumber worker : workers.get().up()) {
      pb::JobPlan plan;
      film.plan_for(worker, 0, plan);
      pb::JobReport report;
      for (const pb::TilePlan& duty : plan.tiles()) {
        report.add_tiles(duty.tile());
        report.add_samples(4);
        const auto partner = static_cast<WorkerNumber>(duty.partner());
        EXPECT_TRUE(duty.duty() == pb::TilePlan::NONE || before.are_neighbours(worker, partner) ||
                    workers.get().ring().are_neighbours(worker, partner));
      }
      film.hear(worker, report);
    }
    pb::WorkerRecord& newcomer =
        *(workers.heartbeat(kNewcomer) = workers.heartbeat(0)).mutable_worker();
    newcomer.set_name("newcomer");
    workers.run_for(1s);
  }
}

}  // namespace
}  // namespace ferry::testing
