#include "coordinator/blobs/blob_gc.h"

#include <gtest/gtest.h>

#include "support/noise.h"
#include "support/storage_farm.h"

namespace ferry::testing {
namespace {

constexpr Duration kKeepStrays = 24h;
const BlobId kBlob = BlobId::of(bytes_of(std::string_view("a blob")));

class BlobGcTest : public ::testing::Test {
 protected:
  Instant now_ = Instant() + 1h;
  BlobHolds holds_{[this] { return now_; }, kKeepStrays};
};

TEST(BlobGc, ACopyIsSurplusOnlyIfTwoOthersAreAsSafe) {
  const auto is_surplus = [](const std::vector<std::string>& vouchers) {
    return BlobGc::is_surplus("a", vouchers);
  };
  EXPECT_FALSE(is_surplus({}));
  EXPECT_FALSE(is_surplus({"a"}));
  EXPECT_FALSE(is_surplus({"b"}));
  EXPECT_FALSE(is_surplus({"b", "b"}));
  EXPECT_TRUE(is_surplus({"b", "c"}));
  EXPECT_TRUE(is_surplus({"a", "b"}));
  EXPECT_TRUE(is_surplus({"a", "a"}));
}

// Each worker's offer is judged while the others' are still open.
TEST(BlobGc, OfThreeSpareCopiesJustOneGoes) {
  StorageFarm farm(3);
  const Bytes blob = noise(10);
  const BlobHold hold = farm.context.holds.hold({BlobId::of(blob)});
  for (WorkerNumber worker = 0; worker < 3; ++worker) farm[worker].blobs.put(blob);
  farm.world.network.latency = 100ms;
  for (int minute = 0; minute < 3; ++minute)
    EXPECT_FALSE(farm.run_until([&] { return farm.count_copies(BlobId::of(blob)) < 2; }));
  EXPECT_EQ(farm.count_copies(BlobId::of(blob)), 2);
}

// As under two leaders in turn, the first of which has had its orders held up.
TEST(BlobGc, SpareCopiesDoNotCountForEachOther) {
  StorageFarm farm(2);
  const BlobId id = BlobId::of(noise(10));
  std::vector<pb::Request> orders(2);
  for (const WorkerNumber worker : {0, 1}) {
    farm[worker].blobs.put(noise(10));
    pb::Request request;
    request.mutable_offer_spare();
    farm[worker].storage.serve(request, [&](const pb::Response& response) {
      *orders[worker].mutable_discard() = response.offer();
    });
    ASSERT_EQ(unpack_ids(orders[worker].discard().spare()), std::vector{id});
  }
  farm.directory.ask_to_vouch({{0, {id}}, {1, {id}}}, BlobDirectory::Proof::kChecked,
                              [&](BlobDirectory::Vouchers vouchers) {
                                EXPECT_EQ(vouchers[id].workers.size(), 2);
                                for (const WorkerNumber worker : {0, 1})
                                  farm[worker].storage.serve(orders[worker], [](const auto&) {});
                              });
  farm.run_for(1s);
  EXPECT_EQ(farm[1].calls[pb::Request::kVouch], 1);
  EXPECT_EQ(farm.count_copies(id), 2);
}

TEST(BlobGc, ACopyThatHasNotBeenReadSinceARestartIsNoWitness) {
  StorageFarm farm(3);
  const Bytes blob = noise(10);
  const BlobId id = BlobId::of(blob);
  const BlobHold hold = farm.context.holds.hold({id});
  farm[0].blobs.put(blob);
  for (const WorkerNumber worker : {1, 2}) farm.restart(worker, {id});
  EXPECT_FALSE(farm.run_until([&] { return farm.count_copies(id) < 3; }));
}

TEST_F(BlobGcTest, ALargeHoldCountsFromTheStart) {
  std::vector<BlobId> ids(20'000);
  ids.back() = kBlob;
  holds_.give_up_strays();
  BlobHold hold = holds_.hold(ids);
  do EXPECT_FALSE(holds_.is_garbage(kBlob));
  while (holds_.advance() > 0);
  hold.reset();
  while (holds_.advance() > 0) continue;
  now_ = holds_.last_ripening();
  EXPECT_TRUE(holds_.is_garbage(kBlob));
}

// One that has been forgotten is a stray if it turns up again, and so is not garbage at once.
TEST_F(BlobGcTest, TheBlobsOfTransientJobsAreSoonForgotten) {
  const BlobId transient = BlobId::of(noise(7));
  holds_.hold({kBlob});
  holds_.hold_shot({transient}, /*is_transient=*/true);
  now_ += 1min;
  holds_.advance();
  EXPECT_TRUE(holds_.is_garbage(transient));
  now_ += 10min;
  holds_.advance();
  EXPECT_FALSE(holds_.is_garbage(transient));
  EXPECT_TRUE(holds_.is_garbage(kBlob));
}

TEST_F(BlobGcTest, OnlyTheLatestReleasedShotsAreRemembered) {
  const BlobId held = BlobId::of(noise(7));
  holds_.hold_shot({held}, /*is_transient=*/false);
  const BlobHold again = holds_.hold_shot({held}, /*is_transient=*/false);
  holds_.hold({kBlob});
  for (uint64_t shot = 0; shot <= BlobHolds::kMostReleasedShots; ++shot)
    holds_.hold_shot({{1, shot}}, /*is_transient=*/false);
  now_ += 1min;
  EXPECT_FALSE(holds_.is_garbage({1, 0}));
  EXPECT_TRUE(holds_.is_garbage({1, 1}));
  EXPECT_TRUE(holds_.is_garbage(kBlob));
  EXPECT_TRUE(holds_.is_held(held));
}

TEST_F(BlobGcTest, ASharedBlobGoesAMomentAfterItsLastHold) {
  BlobHold first = holds_.hold({kBlob});
  BlobHold second = holds_.hold({kBlob, kBlob});
  first.reset();
  now_ += 1h;
  EXPECT_FALSE(holds_.is_garbage(kBlob));
  second.reset();
  EXPECT_FALSE(holds_.is_garbage(kBlob));
  now_ = holds_.last_ripening();
  EXPECT_TRUE(holds_.is_garbage(kBlob));
  first = holds_.hold({kBlob});
  EXPECT_FALSE(holds_.is_garbage(kBlob));
}

TEST_F(BlobGcTest, AStrayIsKeptFromWhenItIsFirstSeen) {
  now_ += 2 * kKeepStrays;
  EXPECT_FALSE(holds_.is_garbage(kBlob));
  now_ += kKeepStrays - 1s;
  holds_.advance();
  EXPECT_FALSE(holds_.is_garbage(kBlob));
  now_ += 1s;
  EXPECT_TRUE(holds_.is_garbage(kBlob));
}

TEST_F(BlobGcTest, NothingIsGarbageWhileEverythingIsHeld) {
  BlobHold everything = holds_.hold_everything();
  holds_.give_up_strays();
  EXPECT_FALSE(holds_.is_garbage(kBlob));
  everything.reset();
  EXPECT_TRUE(holds_.is_garbage(kBlob));
}

TEST_F(BlobGcTest, ASceneWhoseIndexIsLostKeepsJustWhatItsFilterMayHave) {
  const BlobId other = BlobId::of(noise(7));
  BlobHold lost = holds_.hold_matching(BlobFilter({&kBlob, 1}));
  holds_.hold({kBlob, other});
  holds_.hold_shot({kBlob}, /*is_transient=*/false);
  now_ = holds_.last_ripening();
  EXPECT_TRUE(holds_.is_garbage(other));
  EXPECT_FALSE(holds_.is_garbage(kBlob));
  EXPECT_TRUE(holds_.is_needed(kBlob));
  lost.reset();
  EXPECT_TRUE(holds_.is_garbage(kBlob));
}

TEST_F(BlobGcTest, AnArtistIsChargedOnceForEachBlobThatOnlyTheirScenesHave) {
  const auto hold = [&](const std::string& artist, const std::vector<uint64_t>& sizes) {
    BlobHolds::SceneBlobs blobs{.bytes = sizes};
    for (const uint64_t size : sizes) blobs.ids.push_back({size, size});
    return holds_.hold_scene(std::make_shared<const BlobHolds::SceneBlobs>(blobs), artist);
  };
  BlobHold farms = hold("", {1000});
  BlobHold first = hold("ann", {1000, 100, 10});
  const BlobHold heir = hold("ann", {1000, 100, 1});
  EXPECT_EQ(holds_.bytes_held_only_by("ann"), 111);
  first.reset();
  EXPECT_EQ(holds_.bytes_held_only_by("ann"), 101);
  farms.reset();
  EXPECT_EQ(holds_.bytes_held_only_by("ann"), 1101);
  const BlobHold large = hold("bob", std::vector<uint64_t>(20'000, 1000));
  EXPECT_EQ(holds_.bytes_held_only_by("bob"), std::nullopt);
  while (holds_.advance() > 0) continue;
  EXPECT_EQ(holds_.bytes_held_only_by("ann"), 101);
  EXPECT_EQ(holds_.bytes_held_only_by("bob"), 0);
}

TEST(BlobHolds, AHoldMayOutliveTheLeader) {
  auto holds = std::make_unique<BlobHolds>([] { return Instant(); }, kKeepStrays);
  const BlobHold hold = holds->hold({kBlob});
  holds.reset();
  EXPECT_EQ(hold.use_count(), 1);
}

TEST_F(BlobGcTest, AnyBlobMayBeNeededWhileEverythingIsHeld) {
  BlobHold everything = holds_.hold_everything();
  EXPECT_TRUE(holds_.is_needed(kBlob));
  everything.reset();
  EXPECT_FALSE(holds_.is_needed(kBlob));
}

TEST_F(BlobGcTest, ASceneWhoseIndexIsLostKeepsNoExpiredShot) {
  const BlobHold everything = holds_.hold_everything();
  holds_.hold_shot({kBlob}, /*is_transient=*/false);
  now_ = holds_.last_ripening();
  EXPECT_TRUE(holds_.is_garbage(kBlob));
}

}  // namespace
}  // namespace ferry::testing
