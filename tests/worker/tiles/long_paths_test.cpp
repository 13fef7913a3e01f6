#include <gtest/gtest.h>

#include <random>

#include "worker/tiles/attempt.h"
#include "worker/tiles/credit_window.h"

namespace ferry {
namespace {

// The results of a path that meets the most hairs and collisions that any can. Each vertex, and
// each of its two shadow rays, ends in a turn of its own.
std::vector<Bytes> results_of_the_longest_path(const Shot& shot) {
  const Credit credit(shot);
  ResultMerger merger(shot);
  std::vector<Bytes> results;
  const auto send = [&](uint32_t parts) {
    merger.add_credit({}, parts);
    merger.add_light({}, {Rgb::gray(1)});
    merger.take(results.emplace_back());
  };
  PathRay path;
  while (path.collisions < kMaxVolumeBounces) {
    const uint32_t held = credit.parts_of(path);
    ++path.bounce;
    ++(path.fibres < kMaxHairBounces ? path.fibres : path.collisions);
    const uint32_t of_shadow = Credit::parts_of(LightLabel{.has_small_credit = true});
    EXPECT_GT(held, credit.parts_of(path) + 2 * of_shadow);
    send(of_shadow);
    send(of_shadow);
    send(held - credit.parts_of(path) - 2 * of_shadow);
  }
  send(credit.parts_of(path));
  return results;
}

TEST(LongPaths, APixelIsCompleteWithItsLastResultInAnyOrder) {
  for (const uint32_t bounces : {0U, 8U, kMaxBounces}) {
    const Shot shot{.bounces = bounces};
    std::vector<Bytes> results = results_of_the_longest_path(shot);
    std::ranges::shuffle(results, std::mt19937(bounces));
    Attempt attempt({{0, 0, 1, 1}, FilmLayout(shot)}, 0, 0, 1, path_credit(0, shot));
    attempt.start(1);
    EXPECT_EQ(attempt.credit_out(), 2 + 2 * bounces);
    for (const Bytes& result : results) {
      ASSERT_FALSE(attempt.is_complete());
      ASSERT_GT(attempt.credit_out(), 0);
      attempt.add(result);
    }
    EXPECT_TRUE(attempt.is_complete());
    EXPECT_TRUE(attempt.has_long_paths());
    EXPECT_THROW(attempt.add(results.front()), BadInput);
  }
}

TEST(LongPaths, CanCutAWindowToOnePathFromWhichItRecovers) {
  CreditWindow window(1000, 8000);
  for (int round = 0; round < 12; ++round) {
    const uint64_t out = window.size();
    window.note_crowding(out, true);
    window.note_return(out);
  }
  EXPECT_EQ(window.size(), 1);
  EXPECT_EQ(window.room({0, 0}, 1, false), 1);
  for (int round = 0; round < 80; ++round) window.note_return(window.size());
  EXPECT_EQ(window.size(), window.most());
}

TEST(LongPaths, HaveLimitsThatAreNoLessThanTheBouncesUnlessTheShotSaysSo) {
  EXPECT_EQ(depth_limit({}, VertexKind::kFibre), 32);
  EXPECT_EQ(depth_limit({}, VertexKind::kCollision), 256);
  EXPECT_EQ(depth_limit({.bounces = 100}, VertexKind::kFibre), 100);
  EXPECT_EQ(depth_limit({.bounces = 100, .hair_bounces = 2}, VertexKind::kFibre), 2);
  EXPECT_EQ(depth_limit({.volume_bounces = 0}, VertexKind::kCollision), 0);
}

// Rounded to nearest, the blue would stay at 0.1.
TEST(LongPaths, ADimChannelGoesOnFading) {
  std::mt19937 random(1);
  WideRgb color = widen(Rgb{1, 1, 0.1f});
  for (int vertex = 0; vertex < 1000; ++vertex) {
    const Floats u = gather([&](int) { return static_cast<float>(random() >> 8) * 0x1p-24f; });
    const PerLane<Throughput> each =
        Throughput::each_of(Throughput::rounded_by_chance(color * widen(Rgb{1, 1, 0.999f}), u));
    color = Throughput::values([&](int lane) -> const Throughput& { return each[lane]; });
  }
  double mean = 0;
  for (int lane = 0; lane < kLaneCount; ++lane) mean += color.b[lane] / kLaneCount;
  EXPECT_EQ(color.r[0], 1);
  EXPECT_NEAR(mean, 0.0368, 0.004);
}

}  // namespace
}  // namespace ferry
