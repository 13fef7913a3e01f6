#include <gtest/gtest.h>

#include "support/noise.h"
#include "support/storage_farm.h"

namespace ferry::testing {
namespace {

constexpr WorkerNumber kWorkers = 40;

// Worker 0 has a blob, which all the others are about to want.
class BlobFetcherTest : public ::testing::Test {
 protected:
  BlobFetcherTest() {
    farm_[0].blobs.put(bytes_);
    farm_.run_for(1s);
  }

  void load(WorkerNumber worker, bool do_all_wait = false) {
    const auto check = [this](const Result<BlobFetcher::Blob>& result) {
      ASSERT_TRUE(result.value) << result.error;
      EXPECT_TRUE(**result.value == bytes_);
      loaded_.push_back(*result.value);
    };
    farm_[worker].storage.fetcher().load(blob_, check, {}, do_all_wait);
  }

  void store(WorkerNumber worker) {
    farm_[worker].storage.fetcher().store(blob_, {},
                                          [](const std::string& error) { EXPECT_EQ(error, ""); });
  }

  void expect_each_copy_sent_once_and_by_nobody_thrice() {
    uint64_t all = 0;
    for (WorkerNumber worker = 0; worker < kWorkers; ++worker) {
      EXPECT_LE(farm_[worker].bytes_served, 2 * bytes_.size()) << worker;
      all += farm_[worker].bytes_served;
    }
    EXPECT_EQ(all, (kWorkers - 1) * bytes_.size());
  }

  StorageFarm farm_{kWorkers};
  const Bytes bytes_ = noise(2 * kBlobChunkBytes + 100);
  const pb::BlobRef blob_ = blob_ref(BlobId::of(bytes_), bytes_.size());
  std::vector<BlobFetcher::Blob> loaded_;
};

TEST_F(BlobFetcherTest, ACrowdCostsTheHolderTwoCopiesAndFillsNoDisk) {
  for (WorkerNumber worker = 1; worker < kWorkers; ++worker) load(worker);
  ASSERT_TRUE(farm_.run_until([&] { return loaded_.size() == kWorkers - 1; }));
  expect_each_copy_sent_once_and_by_nobody_thrice();
  EXPECT_EQ(farm_.count_copies(blob_id(blob_)), 1);
}

TEST_F(BlobFetcherTest, SmallChunksComeFromADiskAndFromPeersThatFetchWholeOnes) {
  for (WorkerNumber worker = 1; worker < kWorkers; ++worker) load(worker, worker % 3 != 0);
  ASSERT_TRUE(farm_.run_until([&] { return loaded_.size() == kWorkers - 1; }));
  expect_each_copy_sent_once_and_by_nobody_thrice();
  EXPECT_GT(farm_[0].calls[pb::Request::kReadBlob], 16);
}

TEST_F(BlobFetcherTest, ABlobThatIsWantedOnDiskAndInMemoryIsFetchedOnce) {
  for (WorkerNumber worker = 1; worker < kWorkers; ++worker) {
    if (worker % 2 == 0) store(worker);
    load(worker);
    store(worker);
  }
  ASSERT_TRUE(farm_.run_until([&] {
    return loaded_.size() == kWorkers - 1 && farm_.count_copies(blob_id(blob_)) == kWorkers;
  }));
  expect_each_copy_sent_once_and_by_nobody_thrice();
}

TEST_F(BlobFetcherTest, TheChildrenOfAWorkerThatDiesOrLiesGoToTheirGrandparent) {
  farm_[2].meddle = [](pb::Response& response) {
    if (!response.data().empty()) (*response.mutable_data())[0] ^= 1;
  };
  farm_[1].meddle = [this](pb::Response&) {
    farm_.world.timeline.after({}, [this] { farm_.kill(1); });
  };
  farm_[1].storage.fetcher().load(blob_, [](const auto&) {});
  load(2);
  farm_.world.run_for(2ms);
  for (WorkerNumber worker = 3; worker < kWorkers; ++worker) load(worker);
  ASSERT_TRUE(farm_.run_until([&] { return loaded_.size() == kWorkers - 2; }));
  EXPECT_LT(farm_[0].bytes_served, kWorkers / 2 * bytes_.size());
}

TEST_F(BlobFetcherTest, AHolderThatHasGoneDownIsNotWaitedFor) {
  farm_[1].blobs.put(bytes_);
  const BlobFetcher::Sources holders{farm_[1].transport.address(), farm_[0].transport.address()};
  farm_[1].calls.clear();
  auto peers = farm_[2].context.cluster.live_workers;
  peers.erase(1);
  for (const WorkerNumber worker : {WorkerNumber{2}, WorkerNumber{3}})
    farm_[worker].context.cluster.set_live_workers(peers);

  const BlobId id = blob_id(blob_);
  farm_[2].storage.fetcher().store(blob_, holders, [](const std::string&) {});
  farm_[3].storage.fetcher().load(
      blob_, [this](const Result<BlobFetcher::Blob>& result) { loaded_.push_back(*result.value); },
      holders);
  ASSERT_TRUE(farm_.run_until([&] { return farm_[2].blobs.has(id) && !loaded_.empty(); }));
  EXPECT_EQ(farm_[1].calls[pb::Request::kFindPeers], 0);
  EXPECT_EQ(farm_[1].calls[pb::Request::kReadBlob], 0);
}

TEST_F(BlobFetcherTest, HoldersThatGoDownDuringAFetchAreNotWaitedFor) {
  const BlobFetcher::Sources holders{farm_[0].transport.address(), farm_[1].transport.address()};
  for (const WorkerNumber holder : {0, 1}) farm_[holder].process.pause();
  int failures = 0;
  for (const pb::BlobRef& blob : {blob_, blob_ref(BlobId::of(noise(100)), 100)}) {
    farm_[2].storage.fetcher().store(
        blob, holders, [&](const std::string& error) { failures += error.empty() ? 0 : 1; });
  }
  farm_.run_for(1s);

  auto peers = farm_[2].context.cluster.live_workers;
  for (const WorkerNumber holder : {0, 1}) peers.erase(holder);
  farm_[2].context.cluster.set_live_workers(peers);
  for (const Address& holder : holders) farm_[2].endpoint.hang_up(holder);
  farm_.run_for(100ms);
  EXPECT_EQ(failures, 2);
}

TEST_F(BlobFetcherTest, WorkersThatAreEachOthersParentsInTwoTreesDoNotWaitForEachOther) {
  farm_[1].blobs.put(bytes_);
  const auto join = [&](WorkerNumber holder, WorkerNumber asker) {
    pb::FindPeers request;
    request.set_blob(blob_.id());
    request.set_asker(asker);
    farm_[holder].storage.fetcher().refer(request);
  };
  // A holder's third asker is the child of its first.
  for (const WorkerNumber asker : {2, 4, 3}) join(0, asker);
  for (const WorkerNumber asker : {3, 4, 2}) join(1, asker);
  const auto keep = [this](const Result<BlobFetcher::Blob>& result) {
    loaded_.push_back(result.value.value());
  };
  farm_[3].storage.fetcher().load(blob_, keep, {farm_[0].transport.address()});
  farm_[2].storage.fetcher().load(blob_, keep, {farm_[1].transport.address()});
  farm_.run_for(1s);
  EXPECT_EQ(loaded_.size(), 2);
}

TEST_F(BlobFetcherTest, TheCacheSparesTheNextJobAFetchAndKeepsToItsBudget) {
  BlobFetcher& fetcher = farm_[1].storage.fetcher();
  for (int job = 0; job < 2; ++job) {
    load(1);
    ASSERT_TRUE(farm_.run_until([&] { return !loaded_.empty(); }));
    fetcher.cache(loaded_[0]);
    loaded_.clear();
  }
  EXPECT_EQ(farm_[0].bytes_served, bytes_.size());
  for (int image = 0; image < 30; ++image) fetcher.cache(std::make_shared<Bytes>(kMegabyte));
  EXPECT_LE(fetcher.cached_bytes(), farm_[1].context.budget.shot_cache);
  EXPECT_GT(fetcher.cached_bytes(), farm_[1].context.budget.shot_cache - kMegabyte);
}

TEST_F(BlobFetcherTest, ABlobWhoseOnlyHolderIsFrozenFailsInTimeAndHoldsUpNoOther) {
  const pb::BlobRef other = blob_ref(farm_[1].blobs.put(noise(100)), 100);
  farm_.run_for(1s);
  farm_[0].process.pause();
  BlobFetcher& fetcher = farm_[2].storage.fetcher();
  std::vector<std::string> errors;
  const auto note = [&](const std::string& error) { errors.push_back(error); };

  // The leader still names the frozen holder, and the second request waits behind the first.
  fetcher.store(blob_, {}, note);
  fetcher.load(blob_, [&](const Result<BlobFetcher::Blob>& result) { note(result.error); });
  fetcher.store(other, {}, [](const std::string& error) { EXPECT_EQ(error, ""); });
  farm_.run_for(1s);
  EXPECT_TRUE(farm_[2].blobs.has(blob_id(other)));
  farm_.run_for(kCallTimeout + kChunkTimeout);
  EXPECT_EQ(errors.size(), 2);

  // The leader now knows that the holder is down, so a fetch fails without a timeout.
  fetcher.store(blob_, {}, note);
  farm_.run_for(100ms);
  ASSERT_EQ(errors.size(), 3);
  EXPECT_EQ(std::ranges::count(errors, ""), 0);
  EXPECT_FALSE(farm_[2].blobs.has(blob_id(blob_)));

  farm_[0].process.resume();
  ASSERT_TRUE(farm_.run_until([&] { return farm_.membership.is_up(0); }));
  store(2);
  EXPECT_TRUE(farm_.run_until([&] { return farm_[2].blobs.has(blob_id(blob_)); }));
}

// In simulated time. One transfer takes 25 ms.
TEST(BlobFetcher, ReachesFourHundredWorkersInTheTimeOfTwentyTransfers) {
  constexpr WorkerNumber kCrowd = 400;
  StorageFarm farm(kCrowd);
  farm.world.network.bytes_per_second = 10 * kMegabyte;
  const Bytes bytes = noise(256 * kKilobyte);
  const pb::BlobRef blob = blob_ref(farm[0].blobs.put(bytes), bytes.size());
  farm.run_for(1s);
  std::vector<BlobFetcher::Blob> loaded;
  for (WorkerNumber worker = 1; worker < kCrowd; ++worker) {
    farm[worker].storage.fetcher().load(blob, [&](const Result<BlobFetcher::Blob>& result) {
      loaded.push_back(result.value.value());
    });
  }
  farm.run_for(20 * 25ms);
  EXPECT_EQ(loaded.size(), kCrowd - 1);
  EXPECT_EQ(farm[0].bytes_served, 2 * bytes.size());
}

}  // namespace
}  // namespace ferry::testing
