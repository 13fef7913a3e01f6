#include "coordinator/scenes/shares.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

using ::testing::DoubleNear;
using ::testing::ElementsAre;

constexpr uint64_t kSceneBytes = 100 * kMegabyte;

bool always(WorkerNumber) { return true; }

Placement on_three_workers() {
  Placement placement;
  for (uint32_t region = 0; region < 120; ++region) {
    const uint32_t first = region / 40;
    placement.push_back({static_cast<WorkerNumber>(first),
                         static_cast<WorkerNumber>((first + 1 + region % 2) % 3)});
  }
  return placement;
}

// Returns how many regions moved.
size_t settle(Placement& placement, const Membership& membership) {
  size_t all = 0;
  for (int round = 0; round < 8; ++round) {
    const Placement before = placement;
    const size_t moves = level_shares(placement, kSceneBytes, membership);
    if (moves == 0) return all;
    all += moves;
    for (uint32_t region = 0; region < placement.size(); ++region) {
      const auto had_it = [&](WorkerNumber worker) {
        return std::ranges::count(before[region], worker) > 0;
      };
      mend_holders(placement[region], region, membership, true, had_it);
      EXPECT_EQ(std::ranges::count_if(placement[region], had_it), 2) << "a copy went too soon";
      mend_holders(placement[region], region, membership, true, always);
      EXPECT_EQ(placement[region].size(), 2);
      EXPECT_EQ(membership.copies_among(placement[region]), 2);
    }
  }
  ADD_FAILURE() << "the regions never come to rest";
  return all;
}

std::vector<int> count_by_worker(const Placement& placement, size_t rank, size_t workers) {
  std::vector<int> counts(workers);
  for (const Holders& holders : placement) ++counts[holders[rank]];
  return counts;
}

TEST(Shares, ComeToRestWhenThereAreFewerRegionsThanWorkers) {
  for (size_t workers = 15; workers <= 22; ++workers) {
    std::vector<std::string> domains;
    while (domains.size() < workers) domains.push_back(std::to_string(domains.size()));
    Placement placement(14, {0, 1});
    settle(placement, TestMembership(domains).get());
  }
}

TEST(Shares, GoByMemoryAsFarAsDisksAllow) {
  TestMembership membership({"a", "b", "c"});
  membership.heartbeat(2).mutable_worker()->set_memory(2 * kGigabyte);
  membership.restart(2);
  const auto about = [](double share) { return DoubleNear(share, 0.01); };
  EXPECT_THAT(fair_shares(membership.get(), kSceneBytes),
              ElementsAre(about(0.25), about(0.25), about(0.5)));
  membership.heartbeat(2).set_free_bytes(kDiskReserve + 40 * kMegabyte);
  membership.run_for(1s);
  EXPECT_THAT(fair_shares(membership.get(), kSceneBytes),
              ElementsAre(about(0.43), about(0.43), about(0.14)));
}

TEST(Shares, ANewcomerGetsItsPartOfBothCopiesAndNothingElseMoves) {
  const TestMembership membership({"a", "b", "c", "d"});
  Placement placement = on_three_workers();
  EXPECT_EQ(settle(placement, membership.get()), 60);
  EXPECT_THAT(count_by_worker(placement, 0, 4), ::testing::Each(30));
  EXPECT_THAT(count_by_worker(placement, 1, 4), ::testing::Each(30));
}

TEST(Shares, CopiesStayApartWhenNewcomersShareDomainsWithTheOthers) {
  const TestMembership membership({"a", "b", "c", "a", "a", "b"});
  Placement placement = on_three_workers();
  settle(placement, membership.get());
  EXPECT_THAT(count_by_worker(placement, 0, 6), ::testing::Each(20));
}

TEST(Shares, AFarmThatIsAboutLevelIsLeftAlone) {
  const TestMembership membership({"a", "b", "c"});
  Placement placement = on_three_workers();
  placement.resize(100);
  EXPECT_EQ(settle(placement, membership.get()), 0);
}

}  // namespace
}  // namespace ferry::testing
