#include "worker/textures/page_referrals.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "base/units.h"

namespace ferry {
namespace {

constexpr WorkerNumber kHolder = kNoWorker;
const Instant kStart = Instant{} + 1h;

// Each worker asks for the same 100 pages. Gives how many pages each then has to send.
std::map<WorkerNumber, int> ask_for_all(PageReferrals& referrals, WorkerNumber workers,
                                        Duration apart) {
  std::map<WorkerNumber, int> sent;
  for (WorkerNumber asker = 0; asker < workers; ++asker) {
    const Instant now = kStart + asker * apart;
    for (uint32_t offset = 0; offset < 100; ++offset) {
      const PageName page{{1, 2}, offset, 4096};
      const WorkerNumber source = referrals.refer(page, asker, now);
      if (source == kHolder) referrals.note_served(page, asker, now);
      EXPECT_TRUE(source == kHolder || source < asker);
      ++sent[source];
    }
  }
  return sent;
}

TEST(PageReferrals, AHolderWithinItsAllowanceServesEveryone) {
  PageReferrals referrals(kMegabyte);
  EXPECT_EQ(ask_for_all(referrals, 100, 2s)[kHolder], 100 * 100);
}

TEST(PageReferrals, AHotHolderSpreadsMostOfItsLoadOverManyPeers) {
  PageReferrals referrals(kMegabyte);
  std::map<WorkerNumber, int> sent = ask_for_all(referrals, 1000, 1ms);
  EXPECT_LT(sent.extract(kHolder).mapped(), 1000 * 100 / 10);
  for (const auto& [peer, pages] : sent) EXPECT_LE(pages, 1000 * 100 / 50) << peer;
}

TEST(PageReferrals, NeverSendsAWorkerToItself) {
  PageReferrals referrals(1);
  const PageName page{{1, 2}, 0, 4096};
  referrals.note_served(page, 7, kStart);
  EXPECT_EQ(referrals.refer(page, 7, kStart), kHolder);
  EXPECT_EQ(referrals.refer(page, 8, kStart), 7);
}

}  // namespace
}  // namespace ferry
