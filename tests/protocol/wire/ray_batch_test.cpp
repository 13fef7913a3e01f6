#include "protocol/wire/ray_batch.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/sampling/random.h"
#include "store/tile_state.h"

namespace ferry::testing {
namespace {

TEST(Run, KeepsItsTicketInAFewBytes) {
  const ferry::Run usual{{7, 300, 31, 2, 9000}, RunKind::kResults, bytes_of("abc")};
  const ferry::Run extreme{{~0U, 0xffff, 0xfffe, 0xfffd, ~1U}, RunKind::kLost};
  Bytes bytes;
  usual.write(bytes);
  EXPECT_EQ(bytes.size(), 8 + 3);
  extreme.write(bytes);
  ByteReader reader(bytes);
  for (const ferry::Run& written : {usual, extreme}) {
    const ferry::Run run = ferry::Run::read(reader);
    EXPECT_EQ(run.ticket, written.ticket);
    EXPECT_EQ(run.kind, written.kind);
    EXPECT_EQ(text_of(run.records), text_of(written.records));
  }

  const Bytes endless(40, 0x80);
  reader = ByteReader(endless);
  EXPECT_THROW(ferry::Run::read(reader), BadInput);
}

Bytes take(ResultMerger& merger) {
  Bytes records;
  EXPECT_TRUE(merger.take(records));
  return records;
}

TEST(ResultMerger, GivesTheSumsOfAddingDirectlyHoweverItIsCut) {
  const Shot shot{.lights = {{.group = "key"}, {.group = "fill"}},
                  .crop = {{5, 3, 90, 60}},
                  .aovs = {true, true, true, true, true}};
  const PixelRect rect = film_tiles(shot.window()).rect(film_tiles(shot.window()).count() - 1);
  const FilmLayout layout(shot);
  TileSums direct(rect, layout);
  TileSums merged = direct;
  ResultMerger merger(shot);
  Random random(1);
  Bytes records;
  for (int i = 0; i < 5000; ++i) {
    const Pixel pixel{static_cast<uint16_t>(rect.x0 + random.below(rect.width())),
                      static_cast<uint16_t>(rect.y0 + random.below(rect.height()))};
    const Contribution light{{random.uniform(), 0, random.uniform() * 1e9f},
                             static_cast<LightGroup>(random.below(3))};
    merger.add_credit(pixel, 3);
    merger.add_light(pixel, light);
    layout.add_light(light, direct.at(pixel));
    if (random.chance(0.2f)) {
      const FirstHit hit{light.color, {0, -1, 0}, 4, 1 + random.below(3)};
      merger.add_first_hit(pixel, hit);
      layout.add_first_hit(hit, direct.at(pixel));
      direct.parts().add_hit(pixel, hit);
    }
    if (random.chance(0.01f)) merger.take(records);
  }
  merger.take(records);
  EXPECT_FALSE(merger.take(records));
  EXPECT_EQ(add_results(records, 0, merged), 15'000);
  EXPECT_TRUE(std::ranges::equal(merged.sums(), direct.sums()));
  EXPECT_EQ(encode_tile_state({}, merged), encode_tile_state({}, direct));
}

TEST(ResultMerger, KeepsAClampedShotsIndirectLightApartBySample) {
  const Shot shot{
      .lights = {{.group = "key"}}, .clamp = 2, .aovs = {.depth = true, .light_groups = true}};
  const PixelRect rect{0, 1, 2, 2};
  const FilmLayout layout(shot);
  ResultMerger merger(shot);
  Bytes records;
  for (const LightGroup group : {0, 1}) {
    merger.add_light({0, 1}, {Rgb::gray(9), group});
    merger.add_light({0, 1}, {{1.5f, 0.75f, 0}, group, {}, {}, 5});
    merger.add_light({0, 1}, {Rgb::gray(0.25f), group, {}, {}, 6});
    for (const uint16_t sample : {4, 5}) merger.note_split({{0, 1}, sample});
    merger.add_credit({0, 1}, 1);
    merger.take(records);
  }
  TileSums sums(rect, layout);
  SplitSamples samples(IndirectClamp(shot), rect.area(), 4, 2);
  std::vector<uint32_t> credit_due(rect.area(), 2);
  add_results(records, 1, sums, credit_due, &samples);
  EXPECT_EQ(samples.bytes_with(0), 0);
  std::vector<float> values(layout.channels().size());
  layout.develop(sums.at({0, 1}), 1, values);
  EXPECT_EQ((Rgb{values[0], values[1], values[2]}), (Rgb{20.5f, 19.5f, 18.5f}));

  for (const uint32_t first : {3, 5}) {
    SplitSamples others(IndirectClamp(shot), rect.area(), first, 2);
    EXPECT_THROW(add_results(records, 1, sums, {}, &others), BadInput);
  }
}

TEST(ResultMerger, ClampsAWholeSampleItselfInEveryGroup) {
  const Shot shot{.lights = {{.group = "key"}}, .clamp = 2, .aovs = {.light_groups = true}};
  const FilmLayout layout(shot);
  ResultMerger merger(shot);
  for (const LightGroup group : {0, 1})
    merger.add_light({0, 0}, {{1.5f, 0.75f, 0}, group, {}, {}, 5});
  merger.note_split({{0, 0}, 5});
  merger.note_split({{1, 0}, 4});
  TileSums sums({0, 0, 1, 1}, layout);
  SplitSamples samples(IndirectClamp(shot), 1, 4, 2);
  add_results(take(merger), 0, sums, {}, &samples);
  EXPECT_EQ(samples.bytes_with(0), 0);
  std::vector<float> values(layout.channels().size());
  layout.develop(sums.at({0, 0}), 1, values);
  EXPECT_EQ((Rgb{values[0], values[1], values[2]}), (Rgb{2, 1, 0}));
}

TEST(ResultMerger, KeepsTheLastSumsOfTheLargestFilm) {
  Shot shot{.aovs = {.albedo = true,
                     .normal = true,
                     .depth = true,
                     .light_groups = true,
                     .position = true,
                     .motion = true}};
  shot.aovs.shadow_catcher = true;
  for (size_t i = 1; i < LightGroups::kMost; ++i)
    shot.lights.push_back({.group = std::to_string(i)});
  for (size_t i = 0; i < PathAutomaton::kMostLayers; ++i) shot.aovs.add(std::to_string(i) + "=CDL");
  for (size_t i = 0; i < kMostPrimvarLayers; ++i) shot.aovs.add("primvar:p" + std::to_string(i));
  const FilmLayout layout(shot);
  ASSERT_EQ(layout.channel_count(), FilmLayout::kMaxChannels);
  ResultMerger merger(shot);
  merger.add_credit({}, kWholeCredit);
  merger.add_light({}, {Rgb::gray(1), LightGroups::kMost - 1});
  merger.add_light({}, {.color = Rgb::gray(1), .caught = Caught::kCount});
  TileSums sums({0, 0, 1, 1}, layout);
  add_results(take(merger), 0, sums);
  EXPECT_TRUE(sums.sums()[layout.first_of(LightGroups::kMost - 1) + 2] == to_sum(1));
  EXPECT_TRUE(sums.sums().back() == to_sum(1));
}

TEST(ResultMerger, DarkRaysCostNothingButTheirCredit) {
  ResultMerger merger({});
  for (uint16_t x = 0; x < 32; ++x) {
    merger.add_credit({x, 0}, kWholeCredit);
    merger.add_light({x, 0}, {});
  }
  EXPECT_EQ(take(merger).size(), 1 + 32 * 3);
}

TEST(ResultMerger, ResultsOutsideTheirTileAreRefused) {
  ResultMerger merger({.aovs = {.albedo = true}});
  TileSums sums({0, 0, 4, 4}, 4);
  for (const Pixel pixel : {Pixel{4, 0}, Pixel{0, 4}}) {
    merger.add_light(pixel, {Rgb::gray(1)});
    EXPECT_THROW(add_results(take(merger), 0, sums), BadInput);
  }
  merger.add_first_hit({}, {});
  EXPECT_THROW(add_results(take(merger), 0, sums), BadInput);
}

}  // namespace
}  // namespace ferry::testing
