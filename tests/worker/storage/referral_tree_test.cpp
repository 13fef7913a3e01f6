#include "worker/storage/referral_tree.h"

#include <gmock/gmock.h>

#include "base/units.h"

namespace ferry {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

const Instant kStart = Instant{} + 1h;

TEST(ReferralTree, GivesNobodyMoreThanTwoChildren) {
  ReferralTree tree(kMegabyte);
  std::map<WorkerNumber, int> children;
  for (WorkerNumber asker = 0; asker < 1000; ++asker) {
    const std::vector<WorkerNumber> ancestors = tree.refer(1, asker, kStart);
    EXPECT_LE(ancestors.size(), 9);
    EXPECT_LE(++children[ancestors.empty() ? kNoWorker : ancestors.front()], 2);
  }
}

TEST(ReferralTree, AWorkerThatAsksAgainKeepsItsPlaceUntilTheTreeIsForgotten) {
  ReferralTree tree(kMegabyte);
  for (WorkerNumber asker = 0; asker < 10; ++asker) tree.refer(1, asker, kStart);
  EXPECT_THAT(tree.refer(1, 0, kStart), IsEmpty());
  EXPECT_THAT(tree.refer(1, 6, kStart + 1s), ElementsAre(2, 0));
  EXPECT_THAT(tree.refer(2, 6, kStart + 1s), IsEmpty());
  EXPECT_THAT(tree.refer(1, 6, kStart + 10s), IsEmpty());
}

TEST(ReferralTree, StillRefersButStopsGrowingWhenItsMemoryIsFull) {
  ReferralTree tree(kKilobyte);
  for (WorkerNumber asker = 0; asker < 1000; ++asker) tree.refer(1, asker, kStart);
  EXPECT_THAT(tree.refer(1, 1000, kStart), ::testing::Not(IsEmpty()));
  EXPECT_EQ(tree.refer(1, 1000, kStart), tree.refer(1, 500, kStart));
  for (WorkerNumber asker = 0; asker < 10; ++asker)
    EXPECT_THAT(tree.refer(2, asker, kStart), IsEmpty());
}

}  // namespace
}  // namespace ferry
