#include "client/bake/dealing.h"

#include <gmock/gmock.h>

#include <numeric>

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

const BakeTask kCell{.region_size = kMegabyte, .items = {{1000}}, .most_distinct = 1000};

std::vector<pb::BakerInfo> bakers_of(std::initializer_list<uint64_t> memories) {
  std::vector<pb::BakerInfo> bakers;
  for (const uint64_t memory : memories) {
    pb::BakerInfo& baker = bakers.emplace_back();
    baker.set_worker(static_cast<uint32_t>(bakers.size()) * 10);
    baker.set_task_memory(memory);
  }
  return bakers;
}

TEST(DealTasks, GivesRunsInProportionToMemory) {
  const std::vector tasks(8, kCell);
  std::vector<size_t> all(tasks.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<uint32_t> workers;
  for (const auto& [task, worker] :
       deal_tasks(tasks, all, bakers_of({kGigabyte, 2 * kGigabyte, kGigabyte}), {})) {
    workers.push_back(worker);
  }
  EXPECT_THAT(workers, ElementsAre(10, 10, 20, 20, 20, 20, 30, 30));
}

TEST(DealTasks, GivesWhatIsLeftToThoseWhoHaveMadeLeast) {
  const std::vector tasks(9, kCell);
  const std::map<uint32_t, uint64_t> made = {
      {10, 3 * kCell.weight()}, {20, kCell.weight()}, {30, 3 * kCell.weight()}};
  EXPECT_THAT(deal_tasks(tasks, {{3, 4}}, bakers_of({kGigabyte, kGigabyte, kGigabyte}), made),
              ElementsAre(Pair(3, 20), Pair(4, 20)));
}

TEST(DealTasks, PassesOverAWorkerThatIsTooSmall) {
  const std::vector tasks(2, kCell);
  const uint64_t enough = kCell.memory();
  EXPECT_THAT(deal_tasks(tasks, {{0, 1}}, bakers_of({enough, enough - 1}), {}),
              ElementsAre(Pair(0, 10), Pair(1, 10)));
  EXPECT_TRUE(deal_tasks(tasks, {{0, 1}}, bakers_of({enough - 1}), {}).empty());
}

}  // namespace
}  // namespace ferry::testing
