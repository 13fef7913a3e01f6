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

TEST(ReferralTree, SendsTheDataIntoEachDomainOnce) {
  for (const int domains : {1, 3, 50}) {
    ReferralTree tree(kMegabyte);
    const auto domain_of = [&](WorkerNumber worker) { return scramble(worker) % domains; };
    std::map<WorkerNumber, size_t> depths;
    std::map<std::pair<WorkerNumber, bool>, int> children;
    std::map<uint64_t, int> entries;
    for (WorkerNumber asker = 0; asker < 400; ++asker) {
      const std::string domain = std::to_string(domain_of(asker));
      const std::vector<WorkerNumber> ancestors = tree.refer(1, asker, kStart, domain);
      EXPECT_EQ(tree.refer(1, asker, kStart, domain), ancestors);
      EXPECT_LE(depths[asker] = ancestors.size(), 9);
      for (const WorkerNumber ancestor : ancestors) EXPECT_LT(depths.at(ancestor), depths[asker]);
      const WorkerNumber parent = ancestors.empty() ? kNoWorker : ancestors.front();
      const bool crosses = parent == kNoWorker || domain_of(parent) != domain_of(asker);
      EXPECT_LE(++children[std::pair(parent, crosses)], 2);
      EXPECT_EQ(entries[domain_of(asker)] += crosses ? 1 : 0, 1);
    }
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
