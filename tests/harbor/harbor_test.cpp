#include "harbor/harbor.h"

#include <gmock/gmock.h>

#include <set>

#include "base/error.h"
#include "base/system/resources.h"
#include "harbor/plan/budget.h"
#include "harbor/shots/shots.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr uint64_t kTerabyte = 1024 * kGigabyte;

// Keeps the names and the total size of what it is given.
struct Ledger final : BlobSink {
  BlobId put(ByteView blob) override {
    bytes += blob.size();
    return ids.emplace_back(BlobId::of(blob));
  }

  std::vector<BlobId> ids;
  uint64_t bytes = 0;
};

ScenePart make_whole(const Harbor& harbor, Ledger& ledger) {
  ScenePart whole;
  for (uint32_t i = 0; i < harbor.part_count(); ++i) whole.join(harbor.make_part(i, ledger));
  return whole;
}

std::vector<BlobId> blobs_of(const ScenePart& part, AssetKind kind) {
  std::vector<BlobId> ids;
  for (const Asset& asset : part.assets) {
    if (asset.kind == kind) ids.push_back(asset.blob);
  }
  return ids;
}

TEST(Harbor, APartMadeAloneEqualsTheSamePartOfTheWhole) {
  const HarborOptions options = {.size = 10 * kMegabyte, .seed = 3};
  const Harbor harbor(options);
  for (uint32_t i = 0; i < harbor.part_count(); ++i) {
    Ledger in_turn;
    Ledger alone;
    EXPECT_EQ(encode_part(harbor.make_part(i, in_turn)),
              encode_part(Harbor(options).make_part(i, alone)));
    EXPECT_EQ(in_turn.ids, alone.ids) << "part " << i;
  }
}

TEST(Harbor, SeedsShareNoRegionAndNoTexture) {
  std::set<BlobId> distinct;
  size_t count = 0;
  for (const uint64_t seed : {0, 1}) {
    Ledger ledger;
    const ScenePart whole = make_whole(Harbor({.size = 10 * kMegabyte, .seed = seed}), ledger);
    std::vector<BlobId> ids = blobs_of(whole, AssetKind::kTexture);
    for (const RegionSummary& region : whole.regions) ids.push_back(region.blob);
    distinct.insert(ids.begin(), ids.end());
    count += ids.size();
  }
  EXPECT_EQ(distinct.size(), count);
}

TEST(Harbor, TheRegionSizeChangesNoTexture) {
  Ledger ledger;
  const ScenePart usual = Harbor({.size = 100 * kMegabyte}).make_part(5, ledger);
  const ScenePart fine =
      Harbor({.size = 100 * kMegabyte, .region_size = 64 * kKilobyte}).make_part(5, ledger);
  EXPECT_GT(fine.regions.size(), 2 * usual.regions.size());
  EXPECT_EQ(blobs_of(fine, AssetKind::kTexture), blobs_of(usual, AssetKind::kTexture));
}

TEST(Harbor, HasAHullThatItsRegionSizeDoesNotChange) {
  const auto hull_with = [](uint64_t region_size) {
    const Harbor harbor({.size = 10 * kMegabyte, .region_size = region_size});
    Ledger ledger;
    return harbor.describe(make_whole(harbor, ledger)).whole.hull;
  };
  const std::vector<Vec3d> hull = hull_with(0);
  EXPECT_GE(hull.size(), 8);
  EXPECT_TRUE(hull == hull_with(16 * kKilobyte));
}

TEST(Harbor, EveryBlobIsUniqueAndIsUsed) {
  const Harbor harbor({.size = 40 * kMegabyte});
  Ledger ledger;
  const SceneDescription scene = harbor.describe(make_whole(harbor, ledger));
  EXPECT_EQ(std::set(ledger.ids.begin(), ledger.ids.end()).size(), ledger.ids.size());
  EXPECT_EQ(scene.whole.regions.size() + scene.whole.assets.size(), ledger.ids.size());

  std::set<AssetKey> named;
  for (const RegionSummary& region : scene.whole.regions) {
    named.insert(region.assets.begin(), region.assets.end());
  }
  std::string shots;
  for (const NamedShot& shot : scene.shots) shots += shot.json;
  std::set<AssetKey> stored;
  for (const Asset& asset : scene.whole.assets) {
    if (asset.kind == AssetKind::kShotImage) {
      EXPECT_NE(shots.find(asset.blob.hex()), std::string::npos);
    } else {
      stored.insert(asset.key);
    }
  }
  EXPECT_EQ(named, stored);
}

TEST(Harbor, HasItsShotsAndThousandsOfLampsAtNight) {
  const Harbor harbor({.size = 2 * kGigabyte});
  Ledger ledger;
  const std::vector<NamedShot> shots = harbor.describe(harbor.make_part(0, ledger)).shots;
  std::vector<std::string> names;
  for (const NamedShot& shot : shots) names.push_back(shot.name);
  ASSERT_THAT(names, ElementsAre("waterfront", "aerial", "street", "market", "dusk"));
  EXPECT_GE(parse_shot(shots[2].json, "street").lights.size(), 2000U);
}

// Every worker holds the shots, and every submit fetches them.
TEST(Harbor, DuskStaysSmallInAHugeCity) {
  const auto budget = harbor::Budget::of({.size = 1536 * kGigabyte});
  const harbor::CityPlan plan(budget.side, 0);
  const std::string json = make_shots(plan, budget.part_triangles, {}).back().json;
  EXPECT_GE(parse_shot(json, "dusk").lights.size(), 2000U);
  EXPECT_LT(json.size(), kMegabyte);
}

TEST(Harbor, RefusesWhatItCannotMake) {
  const auto refusal = [](const char* text) { return ThrowsMessage<BadInput>(HasSubstr(text)); };
  EXPECT_THAT([] { Harbor({.size = kMegabyte}); }, refusal("from 10.0 MB"));
  EXPECT_THAT([] { Harbor({.size = 100 * kTerabyte}); }, refusal("not 100 TB"));
  EXPECT_THAT([] { Harbor({.size = kGigabyte, .triangles = 1000}); }, refusal("not 1.00 K"));
  EXPECT_THAT([] { Harbor({.size = kGigabyte, .triangles = 30'000'000}); }, refusal("not 30.0 M"));
}

struct Expected {
  const char* name;
  HarborOptions options;
  double triangles;
  uint32_t least_parts;
  uint32_t sampled_parts;  // Zero: all.
};

class HarborSize : public ::testing::TestWithParam<Expected> {};

TEST_P(HarborSize, IsWhatWasAskedFor) {
  const Expected& expected = GetParam();
  const Harbor harbor(expected.options);
  const uint32_t parts = harbor.part_count();
  EXPECT_GE(parts, expected.least_parts);

  const uint32_t samples = expected.sampled_parts != 0 ? expected.sampled_parts : parts;
  const auto budget = harbor::Budget::of(expected.options);
  ScenePart sample;
  Ledger ledger;
  for (uint32_t i = 0; i < samples; ++i) {
    const uint32_t index = (2 * i + 1) * parts / (2 * samples);
    const uint64_t before = ledger.bytes;
    sample.join(harbor.make_part(index, ledger));
    const uint64_t allowed = budget.part_bytes + (index == 0 ? budget.shared_bytes : 0);
    EXPECT_NEAR(static_cast<double>(ledger.bytes - before) / allowed, 1, 0.2) << "part " << index;
  }
  double geometry_bytes = 0;
  for (const RegionSummary& region : sample.regions) geometry_bytes += region.bytes;

  const double scale = static_cast<double>(parts) / samples;
  EXPECT_NEAR(ledger.bytes * scale / expected.options.size, 1, 0.05);
  EXPECT_NEAR(sample.counts.triangles * scale / expected.triangles, 1, 0.05);
  EXPECT_LE(geometry_bytes / sample.counts.triangles, 30);
  EXPECT_LT(blobs_of(sample, AssetKind::kTexture).size() * scale, 500'000);
}

INSTANTIATE_TEST_SUITE_P(
    Harbor, HarborSize,
    ::testing::Values(Expected{"Least", {10 * kMegabyte}, 130e3, 36, 0},
                      Expected{"Demo", {100 * kMegabyte}, 1.4e6, 48, 0},
                      Expected{"ChosenTriangles", {50 * kMegabyte, 250'000}, 250e3, 36, 0},
                      Expected{"Small", {2 * kGigabyte}, 20e6, 100, 12},
                      Expected{"Standard", {20 * kGigabyte}, 100e6, 1000, 8},
                      Expected{"Large", {100 * kGigabyte}, 500e6, 4000, 8},
                      Expected{"Studio", {3 * kTerabyte / 2}, 2e9, 16'000, 8}),
    [](const auto& size) { return size.param.name; });

// The first part stores the most. A third of the way along is sea, whose few textures are largest.
void exit_with_whether_parts_fit(uint64_t size) {
  const Harbor harbor({.size = size});
  const uint64_t before = peak_resident_bytes();
  Ledger ledger;
  for (const uint32_t sixths : {0, 2, 3, 6})
    harbor.make_part((harbor.part_count() - 1) * sixths / 6, ledger);
  const uint64_t growth = peak_resident_bytes() - before;
  fmt::print(stderr, "the peak grew by {}\n", format_size(growth));
  std::exit(growth <= Harbor::kPartMemory ? 0 : 1);
}

TEST(HarborDeathTest, APartFitsItsMemoryAtAnySize) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A fresh process has a fresh peak.
  for (const uint64_t size : {20 * kGigabyte, 3 * kTerabyte / 2}) {
    EXPECT_EXIT(exit_with_whether_parts_fit(size), ::testing::ExitedWithCode(0), "");
  }
}

}  // namespace
}  // namespace ferry
