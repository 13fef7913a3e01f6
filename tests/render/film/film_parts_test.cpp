// What every part of the film must do. The shot asks for all of them, so a new part is tested too.

#include "render/film/film_parts.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/sampling/random.h"
#include "protocol/schedule.h"
#include "render/film/film.h"

namespace ferry {
namespace {

constexpr PixelRect kPartsRect{5, 3, 9, 6};

Shot shot_with_every_part() {
  Shot shot{.crop = kPartsRect};
  for (const AovFlag& flag : kAovFlags) shot.aovs.*flag.is_on = true;
  return shot;
}

Bytes bytes_of_parts(const FilmParts& parts) {
  Bytes bytes;
  parts.write(bytes);
  return bytes;
}

// Few depths and objects, so that many hits tie.
std::vector<std::pair<Pixel, FirstHit>> random_hits(int count) {
  Random random(3);
  const auto any = [&] { return random.uniform() - 0.5f; };
  std::vector<std::pair<Pixel, FirstHit>> hits;
  for (int i = 0; i < count; ++i) {
    const Pixel pixel{static_cast<uint16_t>(kPartsRect.x0 + random.below(kPartsRect.width())),
                      static_cast<uint16_t>(kPartsRect.y0 + random.below(kPartsRect.height()))};
    hits.emplace_back(pixel, FirstHit{.normal = {any(), any(), any()},
                                      .depth = 1.0f + random.below(3),
                                      .object = 1 + random.below(60),
                                      .position = {any(), any(), any()},
                                      .motion = {any(), any()},
                                      .view_depth = 1 + 0.01f * (i % 500)});
  }
  return hits;
}

TEST(FilmParts, AreTheSameInAnyOrderAndGrouping) {
  const FilmParts blank(shot_with_every_part());
  auto hits = random_hits(3000);
  FilmParts direct = blank;
  for (const auto& [pixel, hit] : hits) direct.add_hit(pixel, hit);

  std::ranges::reverse(hits);
  FilmParts total = blank;
  FilmParts group = blank;
  Random random(4);
  for (const auto& [pixel, hit] : hits) {
    group.add_hit(pixel, hit);
    if (random.chance(0.02f)) total.merge(std::exchange(group, blank));
    if (!random.chance(0.02f)) continue;
    const Bytes sent = bytes_of_parts(std::exchange(group, blank));
    ByteReader reader(sent);
    total.read(reader, kPartsRect);
    EXPECT_TRUE(reader.empty());
  }
  total.merge(group);
  EXPECT_EQ(bytes_of_parts(total), bytes_of_parts(direct));
}

TEST(FilmParts, ForgetOnlyAtTheEndOfARound) {
  FilmParts parts(shot_with_every_part());
  for (const auto& [pixel, hit] : random_hits(3000)) parts.add_hit(pixel, hit);
  const Bytes before = bytes_of_parts(parts);
  parts.settle(50);
  EXPECT_EQ(bytes_of_parts(parts), before);
  parts.settle(64);
  EXPECT_LT(bytes_of_parts(parts).size(), before.size());
}

TEST(FilmParts, ADroppedPixelLeavesNoTrace) {
  const auto is_dropped = [](Pixel pixel) { return (pixel.x + pixel.y) % 2 == 0; };
  FilmParts all(shot_with_every_part());
  FilmParts rest = all;
  EXPECT_TRUE(all.empty());
  for (const auto& [pixel, hit] : random_hits(1000)) {
    all.add_hit(pixel, hit);
    if (!is_dropped(pixel)) rest.add_hit(pixel, hit);
  }
  all.drop_pixels(is_dropped);
  EXPECT_FALSE(all.empty());
  EXPECT_EQ(bytes_of_parts(all), bytes_of_parts(rest));
}

TEST(FilmParts, NoStateIsLargerThanTheyStated) {
  for (const uint32_t samples : {1, 31, 32, 63, 100, 4096}) {
    FilmParts parts(shot_with_every_part());
    const size_t when_empty = bytes_of_parts(parts).size();
    for (uint32_t sample = 0; sample < samples;) {
      const uint32_t end = unit_end(sample, samples);
      for (; sample < end; ++sample)
        parts.add_hit({}, {.depth = 1.0f + sample, .object = sample, .view_depth = 1.0f + sample});
      parts.settle(end);
      EXPECT_LE(bytes_of_parts(parts).size() - when_empty, parts.bytes_in_a_state(samples));
    }
  }
}

TEST(FilmParts, DevelopingOverwritesWhatTheImageHad) {
  const Shot shot = shot_with_every_part();
  const FilmLayout layout(shot);
  const TileSums tile(kPartsRect, layout);
  Image fresh = blank_image(shot, {});
  Image used = fresh;
  for (auto& channel : used.channels) std::ranges::fill(channel.second, 7);
  develop(layout, tile, 1, fresh);
  develop(layout, tile, 1, used);
  EXPECT_EQ(used.channels, fresh.channels);
}

TEST(FilmParts, RefusePixelsOfAnotherTileAndDataThatIsNotAskedFor) {
  FilmParts parts(shot_with_every_part());
  parts.add_hit({4, 3}, {});
  const Bytes sent = bytes_of_parts(parts);
  for (FilmParts others : {FilmParts(shot_with_every_part()), FilmParts(Shot{})}) {
    ByteReader reader(sent);
    EXPECT_THROW(others.read(reader, kPartsRect), BadInput);
  }
}

TEST(FilmParts, KeepTheEncodingOfReleasedTileStates) {
  EXPECT_EQ(bytes_of_parts(FilmParts(Shot{})), Bytes{0});
  FilmParts mattes(Shot{.aovs = {.cryptomatte = true}});
  EXPECT_EQ(bytes_of_parts(mattes), Bytes{0});
  for (const NameId object : {7, 9, 9}) mattes.add_hit({1, 2}, {.object = object});
  EXPECT_EQ(bytes_of_parts(mattes),
            (Bytes{2, 1, 0, 2, 0, 9, 0, 0, 0, 2, 1, 0, 2, 0, 7, 0, 0, 0, 1}));
}

}  // namespace
}  // namespace ferry
