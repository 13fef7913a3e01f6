#include "worker/tiles/attempt.h"

#include <gtest/gtest.h>

#include "store/tile_state.h"

namespace ferry {
namespace {

constexpr uint32_t kSamples = 4;
constexpr uint32_t kCredit = 3;
const Shot kShot{.aovs = {.cryptomatte = true, .closest_depth = true}};

// One row of six pixels.
Attempt row() { return {{{0, 0, 6, 1}, FilmLayout(kShot)}, 0, 8, kSamples, kCredit}; }

// The results of so many whole paths of a pixel.
Bytes results(uint16_t x, uint32_t paths) {
  ResultMerger merger(kShot);
  for (uint32_t i = 0; i < paths; ++i) {
    merger.add_credit({x, 0}, kCredit * kWholeCredit);
    merger.add_light({x, 0}, {Rgb::gray(1.0F + x)});
    merger.add_first_hit({x, 0}, {.depth = 1.0F + paths, .object = 7});
  }
  Bytes records;
  merger.take(records);
  return records;
}

std::vector<uint32_t> start_all(Attempt& attempt) {
  std::vector<uint32_t> ends;
  while (attempt.has_paths_to_start()) {
    const PathRange range = attempt.start(100);
    ends.insert(ends.end(), {range.first_path, range.first_path + range.paths});
  }
  return ends;
}

TEST(Attempt, TracesAgainOnlyThePixelsThatWereWaiting) {
  Attempt whole = row();
  start_all(whole);
  for (uint16_t x = 0; x < 6; ++x) whole.add(results(x, kSamples));
  ASSERT_TRUE(whole.is_complete());

  Attempt attempt = row();
  attempt.start(18);
  for (const uint16_t x : {0, 2, 3}) attempt.add(results(x, kSamples));
  attempt.add(results(1, kSamples - 1));
  attempt.add(results(4, 2));
  EXPECT_EQ(attempt.restart(), kSamples + 2);
  EXPECT_EQ(start_all(attempt), (std::vector<uint32_t>{4, 8, 16, 24}));
  for (const uint16_t x : {1, 4, 5}) {
    EXPECT_FALSE(attempt.is_complete());
    attempt.add(results(x, kSamples));
  }
  EXPECT_TRUE(attempt.is_complete());
  EXPECT_TRUE(std::ranges::equal(attempt.sums().sums(), whole.sums().sums()));
  EXPECT_EQ(encode_tile_state({}, attempt.sums()), encode_tile_state({}, whole.sums()));
}

TEST(Attempt, ClampsEachSampleOnceThoughItsPixelIsTracedAgain) {
  const Shot shot{.clamp = 3};
  const auto one_ray_of = [&](uint16_t x) {
    ResultMerger merger(shot);
    merger.add_credit({x, 0}, kWholeCredit);
    merger.add_light({x, 0}, {.color = Rgb::gray(1.0F + x), .clamped_sample = 9});
    merger.note_split({{x, 0}, 8});
    Bytes records;
    merger.take(records);
    return records;
  };
  Attempt attempt({{0, 0, 2, 1}, 4}, 0, 8, 1, 2, IndirectClamp(shot));
  start_all(attempt);
  for (const uint16_t x : {1, 0, 1}) attempt.add(one_ray_of(x));
  EXPECT_EQ(attempt.restart(), 1);
  start_all(attempt);
  for (const uint16_t x : {0, 0}) attempt.add(one_ray_of(x));
  ASSERT_TRUE(attempt.is_complete());
  EXPECT_TRUE(attempt.sums().sums()[0] == to_sum(2));
  EXPECT_TRUE(attempt.sums().sums()[4] == to_sum(3));
}

TEST(Attempt, BelievesNothingAfterResultsThatCannotBeRight) {
  Attempt attempt = row();
  start_all(attempt);
  attempt.add(results(0, kSamples));
  EXPECT_THROW(attempt.add(results(0, 1)), BadInput);
  EXPECT_EQ(attempt.restart(), attempt.paths());
  EXPECT_EQ(std::ranges::count(attempt.sums().sums(), 0), std::ssize(attempt.sums().sums()));
}

}  // namespace
}  // namespace ferry
