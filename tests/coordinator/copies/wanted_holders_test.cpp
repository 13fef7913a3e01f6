#include "coordinator/copies/wanted_holders.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"
#include "coordinator/scenes/shares.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

std::vector<std::string> domains_of(size_t workers, size_t in_each) {
  std::vector<std::string> domains;
  while (domains.size() < workers) domains.push_back(std::to_string(domains.size() / in_each));
  return domains;
}

Holders wanted(const Thing& thing, const Holders& incumbents, const TestMembership& farm) {
  const CopySet set = wanted_holders(thing, incumbents, farm.get());
  return {set.begin(), set.end()};
}

TEST(WantedHolders, AThirdCopySharesADomainOnlyIfThereAreTwo) {
  EXPECT_THAT(wanted({.copies = 3}, {0, 1}, TestMembership({"a", "a", "b"})), ElementsAre(0, 2, 1));
  EXPECT_THAT(wanted({.copies = 3}, {0, 1, 2}, TestMembership({"a", "a", "b", "c"})),
              ElementsAre(0, 2, 3));
  EXPECT_THAT(wanted({.copies = 3}, {}, TestMembership({"a", "a", "a"})),
              UnorderedElementsAre(0, 1, 2));
}

TEST(WantedHolders, GoBeyondThePartnersForRoomAndAskForItIfThereIsNone) {
  TestMembership farm(domains_of(30, 1));
  DiskLedger& disks = farm.context().disks;
  const WorkerNumber farthest = farm.get().ring()[15];
  for (const WorkerNumber worker : farm.get().up()) disks[worker].free = kDiskReserveOfJobs;
  const Thing thing{.copies = 2, .bytes = kMegabyte};
  EXPECT_THAT(wanted(thing, {0}, farm), ElementsAre(0));
  EXPECT_GT(disks.pressure.take_wanted(0), 0);
  disks[farthest].free += kMegabyte;
  EXPECT_THAT(wanted(thing, {0}, farm), ElementsAre(0, farthest));
  DiskLedger::Promise promise(disks);
  promise.add(farthest, 1);
  EXPECT_THAT(wanted(thing, {0}, farm), ElementsAre(0));
}

TEST(WantedHolders, FewPairsOfLossesAreFatalEvenOnceEveryWorkerHasBeenReplaced) {
  constexpr WorkerNumber kWorkers = 100;
  TestMembership farm(domains_of(kWorkers, 4));
  const Membership& membership = farm.get();
  Placement placement;
  for (uint32_t region = 0; region < 80U * kWorkers; ++region)
    placement.push_back(wanted({.copies = 2, .lot = lot_of(region)},
                               {static_cast<WorkerNumber>(region / 80)}, farm));
  const auto partners_of_each = [&] {
    std::set<std::pair<WorkerNumber, WorkerNumber>> fatal;
    std::map<WorkerNumber, size_t> copies;
    for (Holders holders : placement) {
      std::erase_if(holders, [&](WorkerNumber worker) { return !membership.is_up(worker); });
      EXPECT_EQ(holders.size(), 2);
      fatal.insert(std::minmax(holders.front(), holders.back()));
      for (const WorkerNumber holder : holders) ++copies[holder];
    }
    for (const auto& [worker, count] : copies) EXPECT_LT(count, 160 * 3 / 2);
    return 2.0 * static_cast<double>(fatal.size()) / kWorkers;
  };
  const auto mend = [&](WorkerNumber lost) {
    for (uint32_t region = 0; region < placement.size(); ++region) {
      if (placement[region].size() > 2 || std::ranges::count(placement[region], lost) > 0)
        mend_holders(placement[region], region, kKilobyte, membership, false,
                     [](WorkerNumber) { return true; });
    }
  };
  EXPECT_LT(partners_of_each(), Ring::kPartners + 1);

  const std::vector<uint64_t> sizes(placement.size(), kKilobyte);
  for (WorkerNumber turn = 0; turn < kWorkers; ++turn) {
    const auto lost = static_cast<WorkerNumber>(turn * 37 % kWorkers);
    pb::Heartbeat& newcomer = farm.heartbeat(kWorkers + turn) = farm.heartbeat(lost);
    newcomer.mutable_worker()->set_name(fmt::format("new-{}", turn));
    farm.stop(lost);
    mend(lost);
    while (level_shares(placement, sizes, membership) > 0) mend(kNoWorker);
  }
  EXPECT_LT(partners_of_each(), Ring::kPartners + 2);
}

}  // namespace
}  // namespace ferry::testing
