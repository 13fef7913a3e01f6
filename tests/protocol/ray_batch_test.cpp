#include "protocol/ray_batch.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "support/noise.h"

namespace ferry::testing {
namespace {

template <PlainData T>
T with_random_bits(uint64_t seed) {
  return ByteReader(noise(sizeof(T), seed)).get<T>();
}

template <PlainData T>
Bytes bits_of(const T& record) {
  Bytes bits;
  put(bits, record);
  return bits;
}

TEST(TravellingRay, KeepsEveryBitThatTravelsInTheBytesThatItClaims) {
  auto path = with_random_bits<PathRay>(1);
  path.unused = 0;
  const auto shadow = with_random_bits<ShadowRay>(2);
  const Hit hit{.id = 0x0123456789abcdef, .distance = 2.5f, .site = 77};
  Bytes records;
  TravellingRay::write(records, path, {}, 5);
  EXPECT_EQ(records.size(), 51);
  TravellingRay::write(records, path, hit, kNoSite);
  TravellingRay::write(records, shadow, 6);
  EXPECT_EQ(records.size(), 51 + 67 + 49);

  ByteReader reader(records);
  for (const auto& [best, cursor] : {std::pair{Hit{}, Site{5}}, std::pair{hit, kNoSite}}) {
    const TravellingRay ray = TravellingRay::read(reader);
    EXPECT_FALSE(ray.is_shadow);
    EXPECT_EQ(bits_of(ray.path), bits_of(path));
    EXPECT_EQ(bits_of(ray.hit), bits_of(best));
    EXPECT_EQ(ray.cursor, cursor);
  }
  const TravellingRay ray = TravellingRay::read(reader);
  EXPECT_TRUE(ray.is_shadow);
  EXPECT_EQ(bits_of(ray.shadow), bits_of(shadow));
  EXPECT_EQ(ray.cursor, 6);
}

TEST(TravellingRay, RefusesARecordThatIsCutShortOrOfNoKind) {
  for (const Bytes& records : {Bytes(50, 0), Bytes(66, 1), Bytes(48, 2), Bytes(100, 3)}) {
    ByteReader reader(records);
    EXPECT_THROW(TravellingRay::read(reader), BadInput);
  }
}

TEST(RunWriter, JoinsNeighboursOfOneTicketAndKindOnly) {
  const Ticket first{.job = 1};
  const Ticket second{.job = 1, .attempt = 1};
  RunWriter writer;
  for (int batch = 0; batch < 2; ++batch) {
    writer.add({first, RunKind::kRays, bytes_of("ab")});
    writer.add({first, RunKind::kRays, bytes_of("c")});
    writer.add({first, RunKind::kShed});
    writer.add({second, RunKind::kShed, bytes_of("d")});
    const Bytes bytes = writer.take();
    EXPECT_EQ(bytes.size(), 3 * ferry::Run::kHeaderBytes + 4);
    ByteReader reader(bytes);
    EXPECT_EQ(text_of(ferry::Run::read(reader).records), "abc");
    EXPECT_EQ(ferry::Run::read(reader).kind, RunKind::kShed);
    EXPECT_EQ(ferry::Run::read(reader).ticket, second);
  }
}

TEST(ResultMerger, GivesTheSumsOfAddingDirectlyHoweverItIsCut) {
  const Shot shot{.crop = {{5, 3, 90, 60}}, .aovs = {true, true, true}};
  const PixelRect rect = film_tiles(shot).rect(film_tiles(shot).count() - 1);
  const FilmLayout layout(shot.aovs);
  TileSums direct(rect, layout.channel_count());
  TileSums merged = direct;
  ResultMerger merger(shot);
  Random random(1);
  Bytes records;
  for (int i = 0; i < 5000; ++i) {
    const Pixel pixel{static_cast<uint16_t>(rect.x0 + random.below(rect.width())),
                      static_cast<uint16_t>(rect.y0 + random.below(rect.height()))};
    const Rgb light{random.uniform(), 0, random.uniform() * 1e9f};
    merger.add_credit(3);
    merger.add_light(pixel, light);
    FilmLayout::add_light(light, direct.at(pixel));
    if (random.chance(0.2f)) {
      merger.add_first_hit(pixel, {light, {0, -1, 0}, 4});
      layout.add_first_hit({light, {0, -1, 0}, 4}, direct.at(pixel));
    }
    if (random.chance(0.01f)) append(records, merger.take());
  }
  append(records, merger.take());
  EXPECT_TRUE(merger.take().empty());
  EXPECT_EQ(add_results(records, 0, merged), 15'000);
  EXPECT_TRUE(std::ranges::equal(merged.sums(), direct.sums()));
}

TEST(ResultMerger, DarkRaysCostNothingButTheirCredit) {
  ResultMerger merger({});
  for (uint16_t x = 0; x < 32; ++x) {
    merger.add_credit(1);
    merger.add_light({x, 0}, {});
  }
  EXPECT_EQ(merger.take().size(), 6);
}

TEST(ResultMerger, ResultsOutsideTheirTileAreRefused) {
  ResultMerger merger({.aovs = {.albedo = true}});
  TileSums sums({0, 0, 4, 4}, 4);
  for (const Pixel pixel : {Pixel{4, 0}, Pixel{0, 4}}) {
    merger.add_light(pixel, Rgb::gray(1));
    EXPECT_THROW(add_results(merger.take(), 0, sums), BadInput);
  }
  merger.add_first_hit({}, {});
  EXPECT_THROW(add_results(merger.take(), 0, sums), BadInput);
}

}  // namespace
}  // namespace ferry::testing
