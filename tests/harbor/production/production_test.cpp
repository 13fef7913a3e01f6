#include "harbor/production/production.h"

#include <gtest/gtest.h>

#include <set>

#include "base/system/resources.h"
#include "harbor/modelling/baking.h"
#include "harbor/plan/harbor_plan.h"
#include "harbor/production/cast/cast.h"
#include "harbor/production/cast/gigs.h"
#include "harbor/production/cast/groom.h"
#include "harbor/production/plants/woods.h"
#include "harbor/production/vapours/effects.h"

namespace ferry::harbor {
namespace {

constexpr uint64_t kWide = 100 * kGigabyte;
constexpr uint64_t kStudio = 1536 * kGigabyte;
constexpr uint64_t kRegionSize = 4 * kMegabyte;

// What the whole series has, judged from some of its parts.
struct Estimate {
  Estimate(const Series& series, size_t most_parts) {
    const size_t samples = min(series.count, most_parts);
    DiscardedBlobs nowhere;
    for (size_t i = 0; i < samples; ++i)
      sample.join(series.make_part((2 * i + 1) * series.count / (2 * samples), nowhere));
    scale = static_cast<double>(series.count) / samples;
  }

  double of(uint64_t SceneCounts::*count) const { return scale * (sample.counts.*count); }
  double bytes() const {
    double sum = 0;
    for (const RegionSummary& region : sample.regions) sum += region.bytes;
    return scale * sum;
  }

  ScenePart sample;
  double scale;
};

TEST(Production, AWideHarborHasAQuarterOfAStudios) {
  const Amounts studio = Amounts::of(kStudio);
  EXPECT_EQ(studio.plants, 200'000'000);
  EXPECT_EQ(studio.characters, 1000);
  EXPECT_EQ(studio.hairs, 100'000'000);
  EXPECT_EQ(studio.voxels, 10'000'000'000);
  for (const auto count :
       {&Amounts::plants, &Amounts::characters, &Amounts::hairs, &Amounts::voxels}) {
    EXPECT_EQ(4 * Amounts::of(kWide).*count, studio.*count);
    EXPECT_EQ(Amounts::of(2 * kStudio).*count, studio.*count);
  }
}

TEST(Production, TheCastHasAllItsHairsAndTheHeroMillions) {
  const Cast cast(Amounts::of(kStudio), 0);
  EXPECT_EQ(cast.mice.size(), 1000);
  EXPECT_NEAR(cast.hero().hairs, 9e6, 1e5);
  const Series grooms = grooms_of(cast, 0, kRegionSize);
  const Estimate whole(grooms, 6);
  EXPECT_NEAR(whole.of(&SceneCounts::triangles) / kHairSegments, 1e8, 3e6);
  EXPECT_NEAR(whole.bytes() / grooms.bytes, 1, 0.1);
}

TEST(Production, TheWoodsHaveAllTheirPlantsAndAHundredBillionLeaves) {
  constexpr int kTrianglesOfALeaf = 4;
  const Series tiles =
      Woods(Amounts::of(kStudio).plants, 0).tiles(std::make_shared<Flora>(), kRegionSize);
  const Estimate whole(tiles, 3);
  EXPECT_NEAR(whole.of(&SceneCounts::instances), 2e8, 1e5);
  EXPECT_GT(whole.of(&SceneCounts::instanced_triangles), 1e11 * kTrianglesOfALeaf);
  EXPECT_NEAR(whole.bytes() / tiles.bytes, 1, 0.1);
}

// Bricks at a surface are partly empty, so they hold more voxels than were asked for.
TEST(Production, EachVapourHasAboutTheVoxelsThatWereAskedFor) {
  constexpr double kVoxels = 4e6;
  double shares = 0;
  for (const auto& [vapour, share] : effects_at(CityPlan(CityPlan::kMinSide, 0), 2)) {
    const double bricks =
        Estimate(grid_of(vapour, kVoxels, kRegionSize)[0], SIZE_MAX).of(&SceneCounts::bricks);
    EXPECT_GT(512 * bricks, kVoxels) << vapour.name;
    EXPECT_LT(512 * bricks, 1.7 * kVoxels) << vapour.name;
    shares += share;
  }
  EXPECT_NEAR(shares, 1, 1e-9);
}

TEST(Production, OnlyWhatMovesIsMadeAgainForAnotherFrame) {
  const HarborOptions plain = {.size = 10 * kMegabyte};
  const HarborOptions first = {.size = plain.size, .production = true, .frame = 3};
  const HarborOptions later = {.size = plain.size, .production = true, .frame = 4};
  const auto keys_of = [](const HarborPlan& plan) {
    std::set<BlobId> keys;
    for (const BakeTask& task : plan.tasks()) EXPECT_TRUE(keys.insert(task.key()).second);
    return keys;
  };
  const std::set<BlobId> known = keys_of(HarborPlan(first));
  EXPECT_TRUE(std::ranges::includes(known, keys_of(HarborPlan(plain))));

  DiscardedBlobs nowhere;
  std::set<BlobId> regions;
  const Harbor before(first);
  for (uint32_t i = 0; i < before.part_count(); ++i) {
    for (const RegionSummary& region : before.make_part(i, nowhere).regions)
      regions.insert(region.blob);
  }
  const Harbor after(later);
  const HarborPlan plan(later);
  const Generator generator = harbor_generator();
  for (uint32_t i = 0; i < after.part_count(); ++i) {
    const bool moves = after.parts()[i].moves;
    const ScenePart part = after.make_part(i, nowhere);
    EXPECT_EQ(encode_part(generator(plan.tasks()[i], nowhere)), encode_part(part)) << i;
    EXPECT_NE(known.contains(plan.tasks()[i].key()), moves) << i;
    for (const RegionSummary& region : part.regions)
      EXPECT_NE(regions.contains(region.blob), moves) << i;
  }
}

TEST(Production, NoGigGoesBackToTheStartWhileTheShutterIsOpen) {
  for (uint32_t frame = 0; frame <= kLastHarborFrame; ++frame) {
    const double time = frame * kFrameTime;
    ASSERT_LT(length(gig_at(0, time + kShutterTime).origin - gig_at(0, time).origin), 0.1f)
        << frame;
  }
}

void exit_with_whether_parts_fit() {
  const uint64_t before = peak_resident_bytes();
  const HarborOptions options = {.size = kStudio, .production = true};
  const Budget budget = Budget::of(options);
  DiscardedBlobs nowhere;
  for (const Series& series : plan_production(options, budget, CityPlan(budget.side, 0)).series) {
    for (const size_t fifths : {0, 1, 2, 3, 4})
      series.make_part(series.count * fifths / 5, nowhere);
    fmt::print(stderr, "after a series of {} parts the peak has grown by {}\n", series.count,
               format_size(peak_resident_bytes() - before));
  }
  std::exit(peak_resident_bytes() - before <= Harbor::kPartMemory ? 0 : 1);
}

TEST(HarborDeathTest, APartFitsItsMemoryInAStudiosProduction) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A fresh process has a fresh peak.
  EXPECT_EXIT(exit_with_whether_parts_fit(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace ferry::harbor
