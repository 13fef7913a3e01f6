#include "worker/tiles/pool_share.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TEST(PoolShare, AJobAloneHasTheWholePool) {
  EXPECT_EQ(room_in_pool(100, {90, 90}, 1), 10);
  EXPECT_EQ(room_in_pool(100, {120, 120}, 1), 0);
}

TEST(PoolShare, AJobThatHoldsAllThatItMayLeavesRoomForAnother) {
  const uint64_t held = room_in_pool(100, {}, 2);
  EXPECT_EQ(room_in_pool(100, {held, held}, 2), 0);
  EXPECT_EQ(room_in_pool(100, {0, held}, 2), 25);
}

TEST(PoolShare, NoShareReachesPastThePool) { EXPECT_EQ(room_in_pool(100, {0, 97}, 3), 3); }

}  // namespace
}  // namespace ferry
