#include "render/cache/light_cache.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "render/cache/settling.h"
#include "render/cache/training.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry {
namespace {

constexpr Vec3f kUp{0, 1, 0};

Shot training_of(uint32_t paths) {
  return training_shot({.light_cache = LightCacheMode::kOn, .light_cache_paths = paths});
}

CacheCell matte(std::array<int64_t, 3> cube, Vec3f facing = kUp) {
  return {1, cube, CacheCell::Kind::kMatte, facing, 0};
}

void add_paths(CellSums& cells, CacheCell cell, int paths, float light) {
  const Sum weight = paths * to_sum(1);
  const Sum all = paths * to_sum(light);
  cells.add(cell, std::array<Sum, 8>{paths, weight, weight, weight, all, all, all, 3 * all});
}

Bytes bytes_from(const CellSums& cells) {
  LightCacheBuilder builder(training_of(kMaxTrainingPaths));
  builder.add(settle_cells(cells));
  return builder.finish();
}

LightCache table_from(const Bytes& bytes) {
  return {training_of(kMaxTrainingPaths), std::make_shared<const Bytes>(bytes)};
}

TEST(LightCache, ACellWithFewPathsJoinsOnlyOthersLikeIt) {
  CellSums cells(CellLayout::kSlots);
  add_paths(cells, matte({0, 0, 0}), 100, 64);
  add_paths(cells, matte({1, 0, 0}), 4, 1);
  add_paths(cells, matte({1, 0, 1}), 4, 3);
  add_paths(cells, matte({9, 0, 0}), 7, 5);
  const LightCache table = table_from(bytes_from(cells));
  EXPECT_EQ(table.find(matte({0, 0, 0}))->light(), Rgb::gray(64));
  EXPECT_FALSE(table.find(matte({1, 0, 0})));
  EXPECT_EQ(table.find(matte({1, 0, 0}).at_rank(1))->light(), Rgb::gray(2));
  for (int rank = 0; rank < CacheCell::kRanks; ++rank)
    EXPECT_FALSE(table.find(matte({9, 0, 0}).at_rank(rank)));
}

TEST(LightCache, AFloorIsBarredOnlyUnderAWallThatHasADarkSide) {
  for (const float behind : {0.0f, 0.9f}) {
    CellSums cells(CellLayout::kSlots);
    for (const int x : {2, 3}) add_paths(cells, matte({x, 0, 0}), 20, 1);
    add_paths(cells, matte({3, 1, 0}, {1, 0, 0}), 20, 1);
    add_paths(cells, matte({3, 1, 0}, {-1, 0, 0}), 20, behind);
    const LightCache table = table_from(bytes_from(cells));
    EXPECT_EQ(table.find(matte({3, 0, 0}))->has_light(), behind > 0);
    EXPECT_TRUE(table.find(matte({2, 0, 0}))->has_light());
    EXPECT_TRUE(table.find(matte({3, 1, 0}, {-1, 0, 0}))->has_light());
  }
}

// Each path finds a light of 1, but those of the first four columns find 100, and one finds 5000.
TEST(LightCache, ACellKnowsTheLightAboutItsPathsPixelsAndNotItsOwnLuck) {
  const Shot training = training_of(kMaxTrainingPaths);
  const FilmLayout film(training);
  TileSums tile({0, 0, 32, 32}, film);
  for (uint16_t y = 0; y < 32; ++y) {
    for (uint16_t x = 0; x < 32; ++x) {
      const bool is_spaced = y % 4 == 1;
      const int64_t cube = x == 9 && is_spaced ? 1 : (x == 1 || x == 20) && is_spaced ? 2 : 3;
      const float light = x < 4 ? 100 : x == 9 && y == 5 ? 5000 : 1;
      film.add_first_hit({.albedo = Rgb::gray(1), .cell = matte({cube, 0, 0}).key()},
                         tile.at({x, y}));
      film.add_light({Rgb::gray(light)}, tile.at({x, y}));
    }
  }
  CellSums cells(CellLayout::kSlots);
  CellLayout(training).for_each_record(
      tile, [&](CacheCell cell, std::span<const Sum> sums) { cells.add(cell, sums); });
  const LightCache table = table_from(bytes_from(cells));
  EXPECT_GT(table.find(matte({1, 0, 0})).value().light().g, 600);
  EXPECT_EQ(table.find(matte({1, 0, 0})).value().surroundings(), 1);
  EXPECT_EQ(table.find(matte({2, 0, 0})).value().surroundings(), 50.5);
}

TEST(LightCache, KnowsTheDarkestPatchAboutEachPlaceOfTheView) {
  CellSums cells(CellLayout::kSlots);
  add_paths(cells, matte({}), 20, 1);
  add_paths(cells, CacheCell::of_patch(0, 0), 20, 2);
  add_paths(cells, CacheCell::of_patch(1, 0), 20, 5);
  add_paths(cells, CacheCell::of_patch(2, 0), 7, 0);
  const LightCache table = table_from(bytes_from(cells));
  const float patch =
      float{CellLayout::kPatchSide} / static_cast<float>(training_of(kMaxTrainingPaths).width);
  EXPECT_EQ(table.light_about({-1, -1}), 2);
  EXPECT_EQ(table.light_about({1.5f * patch, 0}), 2);
  EXPECT_EQ(table.light_about({2.5f * patch, 0}), 5);
  EXPECT_EQ(table.light_about({3.5f * patch, 0}), kInfinity);
  EXPECT_EQ(table.light_about({2, 2}), kInfinity);
}

TEST(LightCache, KeepsTheBestTrainedCellsWithinItsBoundInAnyOrder) {
  constexpr int64_t kCells = LightCache::kMostCells * 3 / 2;
  const auto build = [](bool backward) {
    LightCacheBuilder builder(training_of(kMaxTrainingPaths));
    for (int64_t i = 0; i < kCells; ++i) {
      const int64_t x = backward ? kCells - 1 - i : i;
      CellSums one(CellLayout::kSlots);
      add_paths(one, matte({x, 0, 0}), x % 2 == 0 ? 9 : 8, static_cast<float>(x % 1000));
      builder.add(one);
    }
    return builder.finish();
  };
  const Bytes bytes = build(false);
  EXPECT_EQ(bytes, build(true));
  EXPECT_EQ(bytes.size(), LightCache::most_bytes(training_of(kMaxTrainingPaths)));
  const LightCache table = table_from(bytes);
  for (int64_t x = 0; x < kCells; x += 2)
    ASSERT_EQ(table.find(matte({x, 0, 0})).value().light().g, static_cast<float>(x % 1000));
}

TEST(LightCache, IsTheSameHoweverLittleMemoryItsTrainingHas) {
  const Shot training = training_of(1 << 17);
  const FilmLayout film(training);
  std::atomic<uint32_t> paths = 0;
  const auto trace = [&](TileSums& tile) {
    const PixelRect rect = tile.rect();
    for (uint32_t y = rect.y0; y < rect.y1; ++y) {
      for (uint32_t x = rect.x0; x < rect.x1; ++x, ++paths) {
        const uint64_t bits = hash_of(x, y);
        const CacheCell cell = matte({static_cast<int64_t>(bits % 128), 0, (bits >> 8 & 127) != 0});
        Sum* pixel = tile.at({static_cast<uint16_t>(x), static_cast<uint16_t>(y)});
        const CacheCell far = matte({static_cast<int64_t>(bits % 20000), 9, 0});
        film.add_first_hit({.albedo = Rgb::gray(1), .cell = (x % 2 == 0 ? cell : far).key()},
                           pixel);
        film.add_light({Rgb::gray(unit_float(bits))}, pixel);
      }
    }
  };
  const Bytes roomy = train_light_cache(training, kGigabyte, trace);
  EXPECT_EQ(paths.exchange(0), training.window().area());
  EXPECT_GT(roomy.size(), 10'000);
  EXPECT_EQ(train_light_cache(training, 0, trace), roomy);
  EXPECT_GT(paths, training.window().area());
}

TEST(LightCache, RefusesOrSurvivesAnyDamage) {
  CellSums cells(CellLayout::kSlots);
  for (int x = 0; x < 20; ++x) add_paths(cells, matte({x, 0, 0}), 8, 1);
  const Bytes sound = bytes_from(cells);
  for (size_t size = 0; size < sound.size(); ++size)
    EXPECT_THROW(table_from({sound.begin(), sound.begin() + std::ptrdiff_t(size)}), BadInput);
  EXPECT_THROW(LightCache(training_of(4096), std::make_shared<const Bytes>(sound)), BadInput);
  int refused = 0;
  for (size_t place = 0; place + 1 < sound.size(); ++place) {
    Bytes damaged = sound;
    damaged[place] = damaged[place + 1] = 0xff;
    try {
      const LightCache table = table_from(damaged);
      for (int x = 0; x < 40; ++x) {
        const auto entry = table.find(matte({x, 0, 0}));
        EXPECT_TRUE(!entry || !entry->has_light() || is_finite(entry->light()));
      }
    } catch (const BadInput&) {
      ++refused;
    }
  }
  EXPECT_GE(refused, 20);
}

TEST(CellSums, RefusesSumsThatNoTrainingGives) {
  CellSums cells(1);
  EXPECT_THROW(cells.add(matte({}), std::array<Sum, 1>{-1}), BadInput);
  EXPECT_THROW(cells.add(matte({}), std::array{Sum{1} << 126}), BadInput);
}

TEST(LightOdds, FavourTheBinsThatBroughtLightAndAddNoBias) {
  std::array<double, LightOdds::kBins> light{};
  light[4] = 1;
  const LightOdds odds = LightOdds::learned_from(light);
  constexpr int kDraws = 100'000;
  std::array<double, LightOdds::kBins> weights{};
  int lit = 0;
  double last = 0;
  for (int i = 0; i < kDraws; ++i) {
    const auto [number, weight] = odds.choose((i + 0.5) / kDraws);
    EXPECT_GE(number, last);
    last = number;
    weights[LightOdds::bin_of(to_float(number))] += weight;
    lit += LightOdds::bin_of(to_float(number)) == 4 ? 1 : 0;
  }
  EXPECT_GT(lit, 0.7 * kDraws);
  for (const double weight : weights) EXPECT_NEAR(weight / kDraws * LightOdds::kBins, 1, 1e-3);
  light.fill(1);
  light[4] = 1.5;
  EXPECT_EQ(LightOdds::learned_from(light).bits(), 0);
}

TEST(TrainingShot, HasTheFramesViewWhateverItsCropOverscanAndSamples) {
  Shot shot{.width = 1920, .height = 803, .light_cache = LightCacheMode::kOn};
  const Shot training = training_shot(shot);
  EXPECT_NEAR(training.width * training.camera.pixel_aspect / training.height, 1920.0 / 803, 1e-12);
  EXPECT_NEAR(training.window().area(), 1 << 20, 2000);
  shot.samples = 9;
  shot.overscan = {8, 8};
  shot.crop = {1, 2, 3, 4};
  EXPECT_EQ(training_shot(shot).window(), training.window());
  EXPECT_EQ(training_shot(shot).seed, training.seed);
  shot.samples = 8;
  EXPECT_FALSE(uses_light_cache(shot));
}

}  // namespace
}  // namespace ferry
