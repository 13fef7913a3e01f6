#include "store/blob_store.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "failing_disk.h"
#include "support/noise.h"

namespace ferry::testing {
namespace {

std::vector<BlobId> listed(BlobStore& store) {
  store.report_all_again();
  return store.take_changes(100).sound;
}

class BlobStoreTest : public ::testing::Test {
 protected:
  void write_third(size_t third) {
    store.write_chunk(id, blob.size(), third * 1000, ByteView(blob).subspan(third * 1000, 1000));
  }
  static std::string file_of(const BlobId& any) { return "blobs/" + any.hex(); }

  const Bytes blob = noise(3000);
  const BlobId id = BlobId::of(blob);
  FailingDisk disk;
  BlobStore store{disk};
};

TEST_F(BlobStoreTest, ListsABlobOnlyOnceItIsWholeAndKeepsItOverARestart) {
  for (const size_t third : {0, 1, 1}) write_third(third);
  EXPECT_FALSE(store.has(id));
  EXPECT_THROW(store.read(id), Failure);
  write_third(2);
  EXPECT_EQ(store.changes(), 1);
  EXPECT_EQ(store.put(blob), id);
  EXPECT_EQ(store.changes(), 1);

  BlobStore restarted(disk);
  EXPECT_EQ(listed(restarted), std::vector{id});
  EXPECT_EQ(restarted.read(id), blob);
}

TEST_F(BlobStoreTest, TellsABlobThatWasMadeWrongFromOneThatIsDamaged) {
  store.put(blob);
  Bytes page(100);
  std::array<BlobStore::Part, 2> parts{{{id, 50, page}, {id, 2950, page}}};
  store.read_parts(std::span(parts).first(1));
  EXPECT_TRUE(store.is_as_made(parts[0]));
  page[7] ^= 1;
  EXPECT_FALSE(store.is_as_made(parts[0]));

  store.read_parts(std::span(parts).last(1));
  EXPECT_TRUE(store.is_as_made(parts[1]));
  disk.write_at(file_of(id), 9, Bytes{static_cast<uint8_t>(~blob[9])});
  EXPECT_FALSE(store.is_as_made(parts[1]));
}

TEST_F(BlobStoreTest, ARangeThatABlobLacksCastsNoDoubtOnIt) {
  store.put(blob);
  const uint64_t changes = store.changes();
  EXPECT_EQ(store.read_range(id, 0, blob.size()), blob);
  EXPECT_THROW(store.read_range(id, blob.size() - 1, 2), BadInput);
  EXPECT_THROW(store.read_range(id, UINT64_MAX, 2), BadInput);
  EXPECT_TRUE(store.has(id));
  EXPECT_EQ(store.changes(), changes);
}

TEST_F(BlobStoreTest, DiscardsOnlyWhatItOffered) {
  store.put(blob);
  const BlobId wanted = store.put(noise(10));
  EXPECT_EQ(store.offer_spare({wanted}, 1, {}, 10), std::vector{id});
  const BlobId later = store.put(noise(20));
  EXPECT_FALSE(store.discard(wanted, 1) || store.discard(later, 1) || store.discard(id, 2));
  EXPECT_TRUE(store.discard(id, 1));
  EXPECT_FALSE(store.has(id));
  EXPECT_EQ(disk.list("blobs").size(), 2);
}

TEST_F(BlobStoreTest, KeepsWhatItHasVouchedForSinceTheOffer) {
  store.put(blob);
  const std::function<void()> ways[] = {
      [&] { store.put(blob); }, [&] { write_third(2); }, [&] { store.vouch_for(id); },
      [&] { store.withdraw_offer(); }, [&] { store.offer_spare({}, 2, {}, 10); }};
  for (const auto& vouch : ways) {
    store.offer_spare({}, 1, {}, 10);
    vouch();
    EXPECT_FALSE(store.discard(id, 1));
    EXPECT_EQ(store.read(id), blob);
  }
}

TEST_F(BlobStoreTest, CountsACopyAsCheckedOnlyOnceItHasReadItSinceARestart) {
  store.put(blob);
  BlobStore restarted(disk);
  EXPECT_FALSE(restarted.is_checked(id));
  EXPECT_TRUE(restarted.scrub());
  EXPECT_TRUE(restarted.is_checked(id));
}

TEST_F(BlobStoreTest, DropsAnUploadOnlyOnceItHasStalled) {
  for (const size_t third : {0, 1}) {
    write_third(third);
    store.drop_stalled_uploads();
    EXPECT_EQ(disk.list("incoming").size(), 1);
  }
  store.drop_stalled_uploads();
  EXPECT_TRUE(disk.list("incoming").empty());
}

TEST_F(BlobStoreTest, RefusesWhatIsNotTheBlobAndLeavesNothingOfIt) {
  write_third(0);
  EXPECT_THROW(write_third(2), BadInput);
  EXPECT_THROW(store.write_chunk(id, 10, 0, noise(10)), BadInput);
  EXPECT_THROW(store.write_chunk(id, 10, 5, noise(10)), BadInput);
  EXPECT_THROW(store.write_chunk(id, ~uint64_t{0}, uint64_t{1} << 63, noise(10)), BadInput);
  EXPECT_EQ(store.write_failures(), 0);
  EXPECT_TRUE(listed(store).empty());
  EXPECT_TRUE(disk.list("incoming").empty());

  write_third(0);
  BlobStore restarted(disk);
  EXPECT_TRUE(disk.list("incoming").empty());
}

TEST_F(BlobStoreTest, NeverCommitsWhatAnEarlierWriterLeftBeyondTheEnd) {
  store.write_chunk(id, 9000, 0, noise(5000, 1));
  for (const size_t third : {0, 1}) write_third(third);
  EXPECT_THROW(write_third(2), BadInput);
  for (const size_t third : {0, 1, 2}) write_third(third);
  EXPECT_EQ(BlobStore(disk).read(id), blob);
}

TEST_F(BlobStoreTest, DoesNotListWhatItCouldNotSync) {
  disk.refuses_commits = true;
  EXPECT_THROW(store.put(blob), Failure);
  EXPECT_FALSE(store.has(id));
  EXPECT_EQ(store.write_failures(), 1);
  EXPECT_TRUE(disk.list("incoming").empty());
}

TEST_F(BlobStoreTest, LeavesTheLastMegabytesOfTheDiskFree) {
  write_third(0);
  disk.free_bytes = 4 * kMegabyte;
  EXPECT_THROW(write_third(1), Failure);
  EXPECT_TRUE(disk.list("incoming").empty());
  disk.free_bytes = 5 * kMegabyte;
  EXPECT_EQ(store.put(blob), id);
}

TEST_F(BlobStoreTest, UnlistsADamagedBlobAtOnceAndTakesANewCopy) {
  store.put(blob);
  disk.flip_bit(file_of(id), 1234);
  EXPECT_THROW(store.read(id), Failure);
  EXPECT_FALSE(store.has(id));
  store.put(blob);
  EXPECT_EQ(store.read(id), blob);
}

TEST_F(BlobStoreTest, LooksAtEveryBlobOnceOneIsFoundDamaged) {
  const BlobId other = store.put(noise(100, 1));
  store.put(blob);
  disk.flip_bit(file_of(id), 1234);
  disk.flip_bit(file_of(other), 12);
  EXPECT_FALSE(store.scrub());
  EXPECT_THROW(store.read(id), Failure);
  while (store.scrub()) continue;
  EXPECT_FALSE(store.has(other));
}

TEST_F(BlobStoreTest, DamageThatIsFoundInMidScrubHasTheEarlierBlobsReadAgain) {
  for (uint64_t seed = 0; seed < 5; ++seed) store.put(noise(10, seed));
  const std::vector<BlobId> ids = listed(store);
  BlobStore restarted(disk);
  for (int turn = 0; turn < 2; ++turn) restarted.scrub();
  ASSERT_TRUE(restarted.is_checked(ids[0]));
  for (const size_t damaged : {0, 2}) disk.flip_bit(file_of(ids[damaged]), 0);
  restarted.scrub();
  EXPECT_FALSE(restarted.is_checked(ids[0]));
  while (restarted.scrub()) continue;
  EXPECT_EQ(listed(restarted), (std::vector{ids[1], ids[3], ids[4]}));
  EXPECT_TRUE(restarted.is_checked(ids[1]));
}

TEST_F(BlobStoreTest, MuchDamageCostsOnlyOneMoreRoundOfTheScrub) {
  for (uint64_t seed = 0; seed < 100; ++seed) store.put(noise(10, seed));
  const std::vector<BlobId> ids = listed(store);
  for (size_t damaged = 1; damaged < 100; damaged += 2) disk.flip_bit(file_of(ids[damaged]), 0);
  BlobStore restarted(disk);
  int reads = 0;
  while (restarted.scrub()) ++reads;
  EXPECT_LE(reads, 150);
}

TEST_F(BlobStoreTest, ScrubsAwayWhatWasDamagedWhileItWasDown) {
  const BlobId sound = store.put(noise(10));
  store.put(blob);
  disk.flip_bit(file_of(id), 0);
  BlobStore restarted(disk);
  while (restarted.scrub()) continue;
  EXPECT_EQ(listed(restarted), std::vector{sound});
  EXPECT_EQ(disk.list("blobs").size(), 1);
}

TEST_F(BlobStoreTest, ABlobThatCannotBeReadIsKeptAndDoesNotHoldUpTheScrub) {
  for (uint64_t seed = 0; seed < 3; ++seed) store.put(noise(10, seed));
  const std::vector<BlobId> ids = listed(store);
  disk.flip_bit(file_of(ids[2]), 0);
  disk.unreadable = {file_of(ids[0])};
  BlobStore restarted(disk);
  restarted.doubt(ids[0]);
  restarted.doubt(ids[1]);
  for (int turn = 0; turn < 6; ++turn) {
    try {
      restarted.scrub();
    } catch (const Failure&) {
      EXPECT_FALSE(restarted.has(ids[0]));
    }
  }
  EXPECT_EQ(listed(restarted), std::vector{ids[1]});

  disk.unreadable.clear();
  while (restarted.scrub()) continue;
  EXPECT_EQ(listed(restarted), (std::vector{ids[0], ids[1]}));
}

TEST_F(BlobStoreTest, AFewFailedReadsInARowUnlistEveryBlobUntilItHasBeenRead) {
  for (uint64_t seed = 0; seed < 50; ++seed)
    disk.unreadable.insert(file_of(store.put(noise(10, seed))));
  store.scrub_again(listed(store)[0]);
  for (int turn = 0; turn < 5; ++turn) EXPECT_THROW(store.scrub(), Failure);
  EXPECT_TRUE(listed(store).empty());

  disk.unreadable.clear();
  while (store.scrub()) continue;
  EXPECT_EQ(listed(store).size(), 50);
}

TEST_F(BlobStoreTest, WhatTheDiskGarblesIsNotListedAndCountsAsAFailure) {
  disk.garbles_writes = true;
  EXPECT_THROW(store.put(blob), Failure);
  for (const size_t third : {0, 1}) write_third(third);
  EXPECT_THROW(write_third(2), Failure);
  EXPECT_EQ(store.write_failures(), 2);
  EXPECT_FALSE(store.has(id));
  EXPECT_TRUE(disk.list("blobs").empty());
}

TEST_F(BlobStoreTest, TheLastChunkIsCheckedAsTheDeviceHasIt) {
  for (const size_t third : {0, 1}) write_third(third);
  disk.garbles_flushes = true;
  EXPECT_THROW(write_third(2), Failure);
  EXPECT_FALSE(store.has(id));
}

TEST_F(BlobStoreTest, WhatTheDiskGarbledIsNotListedAfterAPowerLoss) {
  disk.garbles_writes = disk.forgets_removals = true;
  EXPECT_THROW(store.put(blob), Failure);
  EXPECT_FALSE(BlobStore(disk).has(id));
}

}  // namespace
}  // namespace ferry::testing
