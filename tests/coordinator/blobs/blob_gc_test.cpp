#include "coordinator/blobs/blob_gc.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

constexpr Duration kKeepStrays = 24h;
const BlobId kBlob = BlobId::of(bytes_of(std::string_view("a blob")));

class BlobGcTest : public ::testing::Test {
 protected:
  // Whether a spare copy in the first domain may go, when workers in the others keep theirs.
  bool may_go(const std::string& spare, const std::vector<std::string>& keepers = {}) {
    std::vector<BlobGc::Stock> stocks = {{spare, {}, {kBlob}}};
    for (const std::string& domain : keepers) stocks.push_back({domain, {kBlob}, {}});
    const auto condemned = BlobGc::condemn(stocks, holds_);
    for (size_t i = 1; i < stocks.size(); ++i) EXPECT_TRUE(condemned.at(i).empty());
    return !condemned.at(0).empty();
  }

  Instant now_ = Instant() + 1h;
  BlobHolds holds_{[this] { return now_; }, kKeepStrays};
};

TEST_F(BlobGcTest, ACopyOfANeededBlobGoesOnlyIfTwoOthersAreAsSafe) {
  const BlobHold hold = holds_.hold({kBlob});
  now_ += 2 * kKeepStrays;
  EXPECT_FALSE(may_go("a"));
  EXPECT_FALSE(may_go("a", {"b"}));
  EXPECT_FALSE(may_go("a", {"a"}));
  EXPECT_FALSE(may_go("a", {"b", "b", "b"}));
  EXPECT_TRUE(may_go("a", {"b", "b", "c"}));
  EXPECT_TRUE(may_go("a", {"a", "b"}));
  EXPECT_TRUE(may_go("a", {"a", "a"}));
}

TEST_F(BlobGcTest, SpareCopiesDoNotCountForEachOther) {
  const BlobHold hold = holds_.hold({kBlob});
  const std::vector<BlobGc::Stock> stocks = {
      {"a", {}, {kBlob}}, {"b", {}, {kBlob}}, {"c", {}, {kBlob}}, {"d", {kBlob}, {}}};
  for (const auto& condemned : BlobGc::condemn(stocks, holds_)) EXPECT_TRUE(condemned.empty());
}

TEST_F(BlobGcTest, ASharedBlobGoesAMomentAfterItsLastHold) {
  BlobHold first = holds_.hold({kBlob});
  BlobHold second = holds_.hold({kBlob, kBlob});
  first.reset();
  now_ += 1h;
  EXPECT_FALSE(may_go("a"));
  second.reset();
  EXPECT_FALSE(may_go("a"));
  now_ = holds_.last_ripening();
  EXPECT_TRUE(may_go("a"));
  first = holds_.hold({kBlob});
  EXPECT_FALSE(may_go("a"));
}

TEST_F(BlobGcTest, AStrayIsKeptFromWhenItIsFirstSeen) {
  now_ += 2 * kKeepStrays;
  EXPECT_FALSE(may_go("a"));
  now_ += kKeepStrays - 1s;
  holds_.forget_old_garbage();
  EXPECT_FALSE(may_go("a"));
  now_ += 1s;
  EXPECT_TRUE(may_go("a"));
}

TEST_F(BlobGcTest, NothingIsGarbageWhileEverythingIsHeld) {
  BlobHold everything = holds_.hold_everything();
  holds_.give_up_strays();
  EXPECT_FALSE(may_go("a"));
  everything.reset();
  EXPECT_TRUE(may_go("a"));
}

TEST(BlobHolds, AHoldMayOutliveTheLeader) {
  auto holds = std::make_unique<BlobHolds>([] { return Instant(); }, kKeepStrays);
  const BlobHold hold = holds->hold({kBlob});
  holds.reset();
  EXPECT_EQ(hold.use_count(), 1);
}

}  // namespace
}  // namespace ferry
