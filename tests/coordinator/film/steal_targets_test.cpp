#include "coordinator/film/steal_targets.h"

#include <gmock/gmock.h>

namespace ferry {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Not;

std::vector<Backlog> idle_farm(WorkerNumber workers) {
  std::vector<Backlog> backlogs;
  for (WorkerNumber worker = 0; worker < workers; ++worker) backlogs.push_back({worker});
  return backlogs;
}

size_t thieves_of(WorkerNumber keeper, std::span<const Backlog> backlogs) {
  size_t count = 0;
  for (const auto& entry : suggest_victims(backlogs))
    count += std::ranges::count(entry.second, keeper);
  return count;
}

TEST(StealTargets, NeighboursComeFirstAndListsAreShort) {
  std::vector<Backlog> backlogs = idle_farm(1000);
  for (Backlog& backlog : backlogs) backlog = {backlog.worker, true, 15, 2, 100'000};
  const auto victims = suggest_victims(backlogs);
  for (const auto& [worker, list] : victims) {
    EXPECT_LE(list.size(), 6);
    EXPECT_THAT(list, Not(Contains(worker)));
  }
  EXPECT_THAT(std::span(victims.at(500)).first(2), ElementsAre(499, 501));
}

TEST(StealTargets, EveryoneFindsTheFewThatHaveMuchLeft) {
  std::vector<Backlog> backlogs = idle_farm(1000);
  backlogs[10] = {10, true, 16, 1, 30'000'000};
  backlogs[900] = {900, true, 16, 1, 30'000'000};
  const auto victims = suggest_victims(backlogs);
  EXPECT_THAT(victims.at(200), ElementsAre(10, 900));
  EXPECT_THAT(victims.at(700), ElementsAre(900, 10));
}

TEST(StealTargets, TheLastKeeperIsNotMobbed) {
  std::vector<Backlog> backlogs = idle_farm(1000);
  backlogs[10] = {10, true, 16, 1, 8192};
  EXPECT_GE(thieves_of(10, backlogs), 2);
  EXPECT_LE(thieves_of(10, backlogs), 16);
}

TEST(StealTargets, AKeeperInAnEarlierPassIsSuggestedThoughOthersHaveMoreLeft) {
  std::vector<Backlog> backlogs = idle_farm(100);
  for (Backlog& backlog : backlogs) backlog = {backlog.worker, true, 14, 60, 4'000'000};
  backlogs[10] = {10, true, 0, 1, 65'536};
  EXPECT_GE(thieves_of(10, backlogs), 50);
}

TEST(StealTargets, AKeeperThatIsBehindIsSuggestedWhileAllHaveMuchLeft) {
  std::vector<Backlog> backlogs = idle_farm(100);
  for (Backlog& backlog : backlogs) backlog = {backlog.worker, true, 16, 30, 2'000'000, 4'000'000};
  for (const size_t behind : {10, 11, 12, 13}) backlogs[behind].paths = 3'000'000;
  EXPECT_GE(thieves_of(10, backlogs), 2 * thieves_of(50, backlogs));
}

TEST(StealTargets, ASlowWorkerStealsNothing) {
  std::vector<Backlog> backlogs = idle_farm(3);
  backlogs[1] = {1, true, 16, 1, 100'000};
  backlogs[2].may_steal = false;
  EXPECT_EQ(thieves_of(1, backlogs), 1);
}

}  // namespace
}  // namespace ferry
