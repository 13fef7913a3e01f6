#include "store/artist_charges.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "coordinator/candidate.h"
#include "simulator/disk.h"
#include "store/blob_store.h"
#include "support/noise.h"

namespace ferry::testing {
namespace {

class ArtistChargesTest : public ::testing::Test {
 protected:
  ArtistChargesTest() { disk_.set_capacity(60 * kMegabyte); }

  static void write(BlobStore& store, const std::string& artist, const Bytes& blob, uint64_t size) {
    store.write_chunk(BlobId::of(blob), size, 0, blob, 0, {artist, 2});
  }
  // Writes blobs of 4 MB until one is refused.
  std::vector<BlobId> flood(BlobStore& store, const std::string& artist) {
    for (std::vector<BlobId> ids;;) {
      const Bytes blob = noise(4 * kMegabyte, ++seed_);
      try {
        write(store, artist, blob, blob.size());
      } catch (const OverShare&) {
        return ids;
      }
      ids.push_back(BlobId::of(blob));
    }
  }

  World world_;
  simulator::Ledger ledger_{world_.timeline};
  simulator::SimulatedDisk disk_{world_.timeline, ledger_, 0};
  BlobStore store_{disk_};
  uint64_t seed_ = 0;
};

TEST_F(ArtistChargesTest, AnArtistLeavesAThirdOfTheDiskToOthersEvenAfterARestart) {
  EXPECT_EQ(flood(store_, "ann").size(), 9);
  BlobStore restarted(disk_);
  EXPECT_EQ(flood(restarted, "ann").size(), 0);
  EXPECT_EQ(flood(restarted, "bob").size(), 4);
  EXPECT_NO_THROW(write(restarted, "", noise(kMegabyte), kMegabyte));
}

TEST_F(ArtistChargesTest, WhatIsOnOtherWorkersOfTheVolumeCountsToo) {
  store_.charges().charge({"ann", 2, 100 * kMegabyte}, {1, 1}, kMegabyte, kMegabyte, 0);
  EXPECT_THROW(
      store_.charges().charge({"ann", 2, 120 * kMegabyte}, {2, 2}, kMegabyte, kMegabyte, 0),
      OverShare);
  EXPECT_EQ(store_.charges().largest_accounts(),
            (std::vector<std::pair<uint64_t, uint64_t>>{{kMegabyte, hash_text("ann")}}));
}

TEST_F(ArtistChargesTest, ABlobThatIsClaimedOrCollectedIsChargedNoMore) {
  const std::vector<BlobId> ids = flood(store_, "ann");
  store_.offer_spare({}, 1, {}, ids.size());
  ASSERT_TRUE(store_.discard(ids[0], 1));
  EXPECT_EQ(flood(store_, "ann").size(), 1);
  for (const BlobId& id : ids) store_.charges().release(id);
  store_.drop_stalled_uploads();
  EXPECT_EQ(disk_.list("charges").size(), 1);
  EXPECT_EQ(flood(store_, "ann").size(), 3);
}

TEST_F(ArtistChargesTest, AnUnfinishedUploadCountsAtItsLargestSizeUntilItIsDropped) {
  write(store_, "ann", noise(1), 36 * kMegabyte);
  write(store_, "ann", noise(1), 2);
  EXPECT_THROW(write(store_, "ann", noise(2), 36 * kMegabyte), OverShare);
  for (int look = 0; look < 2; ++look) store_.drop_stalled_uploads();
  EXPECT_NO_THROW(write(store_, "ann", noise(2), 36 * kMegabyte));
}

}  // namespace
}  // namespace ferry::testing
