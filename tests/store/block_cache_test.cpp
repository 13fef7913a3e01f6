#include "store/block_cache.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "simulator/disk.h"

namespace ferry {
namespace {

class BlockCacheTest : public ::testing::Test {
 protected:
  static BlockCache::Name name(uint64_t number) { return {{1, 2}, number * kMegabyte}; }

  static void fill(BlockCache& cache, uint8_t blocks) {
    for (uint8_t number = 0; number < blocks; ++number)
      cache.put(name(number), Bytes(kMegabyte, number));
  }

  simulator::Timeline timeline{1, false};
  simulator::Ledger ledger{timeline};
  simulator::SimulatedDisk disk{timeline, ledger, 0};
};

TEST_F(BlockCacheTest, ItKeepsTheNewestBlocksWithinTheRoomOfTheDisk) {
  disk.set_capacity(40 * kMegabyte);
  BlockCache cache(disk, 1000, 10 * kMegabyte);
  fill(cache, 60);
  EXPECT_LE(disk.used_bytes(), 22 * kMegabyte);
  EXPECT_FALSE(cache.has(name(30)));
  Bytes read(10);
  cache.read(name(45), name(45).offset + 100, read);
  EXPECT_EQ(read, Bytes(10, 45));

  disk.set_capacity(25 * kMegabyte);
  cache.make_way();
  EXPECT_EQ(disk.used_bytes(), 10 * kMegabyte);
  EXPECT_THROW(cache.read(name(45), name(45).offset, read), Failure);
}

TEST_F(BlockCacheTest, ItBoundsItsRecordsAndStartsEmpty) {
  BlockCache cache(disk, 8, 0);
  fill(cache, 30);
  EXPECT_EQ(disk.used_bytes(), 8 * kMegabyte);
  const BlockCache restarted(disk, 8, 0);
  EXPECT_EQ(disk.used_bytes(), 0);
}

}  // namespace
}  // namespace ferry
