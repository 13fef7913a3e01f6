#include "worker/replicas/rent_or_buy.h"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "protocol/replica_price.h"
#include "protocol/terms.h"
#include "scene/region_cache.h"
#include "support/hostile_scene.h"

namespace ferry {
namespace {

// In many regions, which share prototypes and masks.
const testing::BakedScene& baked() {
  static const testing::BakedScene scene(testing::hostile_scene(Transform()), {4 * kKilobyte});
  return scene;
}

class RentOrBuyTest : public ::testing::Test {
 protected:
  RentOrBuyTest() {
    for (uint32_t region = 0; region < scene_.regions().size(); ++region) {
      (scene_.companions(region).empty() ? plain_ : sharing_).push_back(region);
    }
    std::ranges::sort(plain_, {}, [&](uint32_t region) { return scene_.regions()[region].bytes; });
  }

  uint32_t price(uint32_t region) const {
    return static_cast<uint32_t>(
        std::ceil(static_cast<double>(replica_cache_.size_of(region).copied) / kRentBytes));
  }
  void visit(uint32_t region, uint32_t times) {
    policy_.note_visits(region, static_cast<float>(times));
  }

  // Returns how many it bought.
  int shop(uint64_t bytes) {
    const ReplicaSize limit{bytes, kGigabyte};
    int bought = 0;
    for (policy_.review(limit); const auto purchase = policy_.next(limit); ++bought) {
      replica_cache_.reserve(purchase->region);
      for (const uint32_t region : purchase->displaced) replica_cache_.drop(region);
      replica_cache_.fill(purchase->region, cache_.load(purchase->region, [](const BlobId& id) {
        return baked().read(id);
      }));
      EXPECT_LE(bytes_held(), bytes);
    }
    return bought;
  }

  uint64_t bytes_held() const {
    uint64_t bytes = 0;
    std::set<uint32_t> assets;
    for (const auto& entry : replica_cache_.replicas()) {
      bytes += scene_.regions()[entry.first].bytes;
      for (const uint32_t asset : scene_.companions(entry.first)) assets.insert(asset);
    }
    for (const uint32_t asset : assets) bytes += scene_.assets()[asset].asset.bytes;
    return bytes;
  }

  const SceneIndex& scene_ = *baked().index();
  RegionCache cache_{scene_, baked(), 0};
  ReplicaCache replica_cache_{scene_};
  RentOrBuy policy_{replica_cache_};
  std::vector<uint32_t> plain_;  // The smallest first.
  std::vector<uint32_t> sharing_;
};

TEST_F(RentOrBuyTest, BuysOnceTheRentWouldHavePaidForTheCopy) {
  const uint32_t region = sharing_.at(0);
  visit(region, price(region) - 1);
  EXPECT_EQ(shop(kGigabyte), 0);
  visit(region, 1);
  EXPECT_EQ(shop(kGigabyte), 1);
  for (const uint32_t asset : scene_.companions(region)) {
    const BlobId& blob = scene_.assets()[asset].asset.blob;
    EXPECT_EQ(BlobId::of(replica_cache_.find_blob(blob).value()), blob);
  }
}

TEST_F(RentOrBuyTest, TheFarmsHeatPaysOnlyWhileTheFarmIsIdle) {
  const uint32_t region = plain_.back();
  policy_.note_heat(region, static_cast<float>(100 * price(region)));
  EXPECT_EQ(shop(kGigabyte), 0);
  policy_.set_idle(true);
  EXPECT_EQ(shop(kGigabyte), 1);
}

TEST_F(RentOrBuyTest, AnIdleFarmFillsHalfTheRoomWithWhatHasNotPaid) {
  for (const uint32_t region : plain_) policy_.note_heat(region, 0.1F);
  const uint64_t room = 4 * replica_cache_.size_of(plain_.back()).copied;
  EXPECT_EQ(shop(room), 0);
  policy_.set_idle(true);
  EXPECT_GE(shop(room), 2);
  EXPECT_LE(bytes_held(), room / 2);
  EXPECT_FALSE(policy_.is_full());
  EXPECT_EQ(shop(room), 0);
}

TEST_F(RentOrBuyTest, ADraftDisplacesAnotherViewsReplicasWhileIdleAndTakesNoMoreRoom) {
  const uint32_t stale = plain_.back();
  const uint32_t warm = plain_.at(plain_.size() - 2);
  const uint32_t wanted = plain_.at(plain_.size() - 3);
  const uint32_t fainter = plain_.at(plain_.size() - 4);
  for (const uint32_t region : {stale, warm}) visit(region, price(region));
  ASSERT_EQ(shop(kGigabyte), 2);
  const uint64_t held = bytes_held();
  policy_.change_view();
  policy_.note_work(100ms);
  visit(warm, price(warm) / 2);
  visit(wanted, price(wanted) / 2);
  visit(fainter, price(fainter) / 3);
  EXPECT_EQ(shop(held * 7 / 4), 0);
  policy_.set_idle(true);
  EXPECT_EQ(shop(held * 7 / 4), 1);
  EXPECT_TRUE(replica_cache_.is_at_hand(wanted));
  EXPECT_TRUE(replica_cache_.is_at_hand(warm));
  EXPECT_LE(bytes_held(), held);
}

TEST_F(RentOrBuyTest, ANewViewForgetsNothingWhileThereIsRoom) {
  const uint32_t first = plain_.back();
  const uint32_t second = plain_.at(plain_.size() - 2);
  visit(first, 400 * price(first));
  visit(second, price(second));
  ASSERT_EQ(shop(kGigabyte), 2);
  policy_.change_view();
  EXPECT_FALSE(policy_.is_cold(second));
}

TEST_F(RentOrBuyTest, AReplicaTurnsColdOnlyAsTheWorkerTracesWithoutIt) {
  const uint32_t region = plain_.back();
  visit(region, price(region));
  ASSERT_EQ(shop(kGigabyte), 1);
  policy_.note_work(kHalfLifeOfVisits);
  EXPECT_FALSE(policy_.is_cold(region));
  for (int i = 0; i < 5; ++i) policy_.note_work(kHalfLifeOfVisits);
  EXPECT_TRUE(policy_.is_cold(region));
}

TEST_F(RentOrBuyTest, NeitherCopiesNorChargesForWhatTheWorkerServes) {
  const uint32_t region = sharing_.at(0);
  std::vector<bool> served(scene_.regions().size());
  served[region] = true;
  replica_cache_.set_served(served);
  visit(region, 1'000'000);
  EXPECT_EQ(shop(kGigabyte), 0);
  EXPECT_EQ(replica_cache_.size_of(region).copied, scene_.regions()[region].bytes);
  EXPECT_GT(replica_cache_.size_of(region).resident, scene_.regions()[region].bytes);
}

TEST_F(RentOrBuyTest, OnlyAFarHotterRegionOrAnAssignedOneDisplacesAnother) {
  const uint32_t first = plain_.at(plain_.size() - 1);
  const uint32_t second = plain_.at(plain_.size() - 2);
  const uint64_t room = scene_.regions()[first].bytes;
  const uint32_t rent = price(first);
  visit(first, 2 * rent);
  EXPECT_EQ(shop(room), 1);
  visit(second, 3 * rent);
  EXPECT_EQ(shop(room), 0);
  visit(second, 3 * rent);
  EXPECT_EQ(shop(room), 1);
  EXPECT_FALSE(replica_cache_.is_at_hand(first));

  policy_.set_assigned({&first, 1});
  visit(second, 1'000'000);
  EXPECT_EQ(shop(room), 1);
  EXPECT_EQ(shop(room), 0);
  EXPECT_TRUE(replica_cache_.is_at_hand(first));
}

TEST_F(RentOrBuyTest, AFewVisitsOfANewViewDisplaceWhatALongFrameBought) {
  const uint32_t first = plain_.back();
  const uint32_t second = plain_.at(plain_.size() - 2);
  const uint32_t rent = price(first);
  visit(first, 40 * rent);
  const uint64_t room = replica_cache_.size_of(first).copied;
  ASSERT_EQ(shop(room), 1);
  visit(second, 4 * rent);
  EXPECT_EQ(shop(room), 0);

  policy_.change_view();
  EXPECT_EQ(shop(room), 0);
  visit(second, 4 * rent);
  EXPECT_EQ(shop(room), 1);
  EXPECT_TRUE(replica_cache_.is_at_hand(second));
}

TEST_F(RentOrBuyTest, FollowsAMovingViewWithinItsLimit) {
  const auto regions = static_cast<uint32_t>(scene_.regions().size());
  int bought = 0;
  for (uint32_t step = 0; step < 20 * regions; ++step) {
    visit(step / 10 % regions, 100'000);
    policy_.note_work(kHalfLifeOfVisits);
    bought += shop(scene_.geometry_bytes() / 4);
    EXPECT_EQ(replica_cache_.size().copied, bytes_held());
  }
  EXPECT_GT(bought, regions);
}

}  // namespace
}  // namespace ferry
