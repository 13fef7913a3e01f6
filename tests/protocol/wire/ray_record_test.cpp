#include "protocol/wire/ray_record.h"

#include <gtest/gtest.h>

#include "scene/scene_index.h"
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

void expect_round_trip(const PathRay& path, const Hit& hit, Site site, size_t bytes) {
  const Cursor cursor{site, kInfinity};
  Bytes records;
  RayRecord::write(records, path, hit, cursor);
  EXPECT_EQ(records.size(), bytes);
  CarriedInstances carried;
  ByteReader reader(records);
  ASSERT_FALSE(RayRecord::is_shadow(reader));
  auto path_read = with_random_bits<PathRay>(3);
  auto hit_read = with_random_bits<Hit>(4);
  EXPECT_EQ(RayRecord::read(reader, path_read, hit_read, carried), cursor);
  EXPECT_EQ(bits_of(path_read), bits_of(path));
  EXPECT_EQ(bits_of(hit_read), bits_of(hit));
  EXPECT_TRUE(reader.empty());
}

TEST(RayRecord, KeepsEveryBitOfAPathInTheBytesThatItClaims) {
  auto path = with_random_bits<PathRay>(1);
  path.panes = PathRay::kMostPanes;
  path.bounce = kMaxBounces + path.panes;
  expect_round_trip(path, {}, 0, 65 + sizeof(RayExtras));
  path.ray.excess = {};
  expect_round_trip(path, {}, 0, 53 + sizeof(RayExtras));
  path.extras = {.link = 3};
  expect_round_trip(path, {}, 0, 55);
  path.extras = {};
  expect_round_trip(path, {}, 0, 50);
  path.panes = 0;
  path.bounce = kMaxBounces;
  const Hit hit{.id = 0x0123456789abcdef,
                .distance = 2.5f,
                .site = 77,
                .triangle = 0xfffe,
                .shape = 0x76543210};
  expect_round_trip(path, {}, 0xfffe, 48);
  expect_round_trip(path, {}, 0xffff, 50);
  expect_round_trip(path, hit, kNoSite, 70);
  expect_round_trip(path, {7, 1, 77, 0xffff, 3}, 5, 78);
  expect_round_trip(path, {7, 1, Hit::kShotLight}, 5, 78);
  expect_round_trip({.pixel = {3, 30'000}, .sample = 0xffff}, {}, 0, 9);
  expect_round_trip({.pixel = {3, 4}}, hit, 0, 31);
}

TEST(RayRecord, KeepsEveryBitOfAShadowRay) {
  auto shadow = with_random_bits<ShadowRay>(2);
  shadow.extras = {};
  shadow.ray.excess = {};
  for (const auto& [distance, cursor, group, bytes] : {std::tuple{kInfinity, 6U, 0, 43},
                                                       {2.f, 6U, 0, 47},
                                                       {2.f, 6U, 9, 48},
                                                       {2.f, kMaxSites - 1, 0, 49}}) {
    shadow.distance = distance;
    shadow.light.group = static_cast<LightGroup>(group);
    Bytes records;
    RayRecord::write(records, shadow, {cursor, kInfinity});
    EXPECT_EQ(records.size(), bytes);
    CarriedInstances carried;
    ByteReader reader(records);
    ASSERT_TRUE(RayRecord::is_shadow(reader));
    ShadowRay read;
    EXPECT_EQ(RayRecord::read(reader, read, carried).site, cursor);
    const size_t unpadded = offsetof(ShadowRay, light.group) + sizeof(LightGroup);
    EXPECT_EQ(std::memcmp(&read, &shadow, unpadded), 0);
  }
}

TEST(RayRecord, SendsOnlyTheExtrasOfAShadowRayThatAreInUse) {
  const ShadowRay shadow{.distance = kInfinity, .extras = {.link = 9, .met_sheets = 1}};
  Bytes records;
  RayRecord::write(records, shadow, {6, kInfinity});
  EXPECT_EQ(records.size(), 43 + 3 + 2 * 2);
  for (size_t size = 1; size < records.size(); ++size)
    EXPECT_THROW(RayRecord::measure(ByteView(records).first(size), 1), BadInput);
  CarriedInstances carried;
  ByteReader reader(records);
  auto read = with_random_bits<ShadowRay>(3);
  RayRecord::read(reader, read, carried);
  EXPECT_EQ(bits_of(read.extras), bits_of(shadow.extras));
}

TEST(RayRecord, RefusesAnExtraThatNoRayHas) {
  Bytes records;
  RayRecord::write(records, ShadowRay{.distance = kInfinity, .extras = {.link = 9}},
                   {6, kInfinity});
  const size_t word_set = records.size() - 4;
  records[word_set] = 0;
  records[word_set + 1] = 0x80;
  EXPECT_THROW(RayRecord::measure(records, 1), BadInput);
  CarriedInstances carried;
  ByteReader reader(records);
  ShadowRay read;
  EXPECT_THROW(RayRecord::read(reader, read, carried), BadInput);
}

TEST(RayRecord, NeverRoundsACursorUp) {
  for (const float clear : {0.f, 1.f, 1.9999f, 3e38f}) {
    Bytes records;
    RayRecord::write(records, ShadowRay{}, {5, clear});
    CarriedInstances carried;
    ByteReader reader(records);
    ShadowRay shadow;
    const Cursor cursor = RayRecord::read(reader, shadow, carried);
    EXPECT_LE(cursor.clear, clear);
    EXPECT_GE(cursor.clear, clear * 0.99f);
    EXPECT_TRUE(reader.empty());
  }
}

TEST(RayRecord, SaysExactlyHowFarALongItineraryHasGot) {
  const Cursor cursor{5, 2, 1.2345678f};
  Bytes records;
  RayRecord::write(records, ShadowRay{.distance = kInfinity}, cursor);
  EXPECT_EQ(records.size(), 49);
  CarriedInstances carried;
  ByteReader reader(records);
  ShadowRay shadow;
  EXPECT_EQ(RayRecord::read(reader, shadow, carried), cursor);
}

TEST(RayRecord, CarriesTheInstancesOfARayToAnotherTracer) {
  const auto expect_equal = [](const CarriedInstance& a, const CarriedInstance& b) {
    EXPECT_EQ(std::tuple(a.id, bits_of(a.bounds), bits_of(a.pose)),
              std::tuple(b.id, bits_of(b.bounds), bits_of(b.pose)));
  };
  const auto instance = with_random_bits<CarriedInstance>(5);
  PendingInstances pending{.count = 2, .rest = {1.5f, 7}};
  for (uint32_t i = 0; i < pending.count; ++i)
    pending.slots[i] = {with_random_bits<CarriedInstance>(6 + i), 70'000 + i, 1.25f};
  Bytes records;
  RayRecord::write(records, {.bounce = 1}, {7, 1, 0, 9, 100'000},
                   {.site = 5, .clear = kInfinity, .own_instance = 11}, {&instance, &pending});
  EXPECT_EQ(records.size(), 70 + 1 + 88 + 8 + 8 + 2 * 96);

  CarriedInstances carried;
  carried.add(CarriedInstance{});
  ByteReader reader(records);
  PathRay path;
  Hit hit;
  const Cursor cursor = RayRecord::read(reader, path, hit, carried);
  EXPECT_EQ(cursor.own_instance, 11);
  const SceneIndex scene(encode_index({{{{.prototype = 1, .boxes = {{{}, {}}}}}}, {}, {{}}}), "a");
  expect_equal(*carried.instance_of(hit, scene.map()), instance);
  const PendingInstances& read = carried.pending(cursor.instances);
  EXPECT_EQ(read.rest, pending.rest);
  ASSERT_EQ(read.count, 2);
  for (uint32_t i = 0; i < read.count; ++i) {
    expect_equal(read.slots[i].instance, pending.slots[i].instance);
    EXPECT_EQ(std::pair(read.slots[i].part, read.slots[i].entry), std::pair(70'000 + i, 1.25f));
  }
  records.pop_back();
  EXPECT_THROW(RayRecord::measure(records, 1), BadInput);
}

TEST(RayRecord, CarriesTheExcessOfAFineRayAndOfItsInstances) {
  PendingInstances pending{.count = 1};
  pending.slots[0] = {with_random_bits<CarriedInstance>(6), 3, 1.25f};
  // The first starts on a float, and must still be fine when it is read.
  for (const Vec3d start : {Vec3d{1, 2, 3}, Vec3d{500'000.3, 4'000'000.1, 0}}) {
    const ShadowRay shadow{.ray = ray_from(start, Vec3f{0, 1, 0}, true), .distance = kInfinity};
    Bytes records;
    RayRecord::write(records, shadow, {5, kInfinity}, {nullptr, &pending});
    EXPECT_EQ(records.size(), 43 + 1 + 12 + 96 + 12);
    CarriedInstances carried;
    ByteReader reader(records);
    ShadowRay read;
    const Cursor cursor = RayRecord::read(reader, read, carried);
    EXPECT_TRUE(is_fine(read.ray));
    EXPECT_EQ(bits_of(read.ray), bits_of(shadow.ray));
    EXPECT_EQ(bits_of(carried.pending(cursor.instances).slots[0].instance.excess),
              bits_of(pending.slots[0].instance.excess));
  }
}

TEST(RayRecord, RefusesARecordThatIsCutShortOrOfNoKind) {
  for (const Bytes& records : {Bytes(47, 0), Bytes(65, 2), Bytes(8, 8), Bytes(100, 32)}) {
    CarriedInstances carried;
    ByteReader reader(records);
    PathRay path;
    Hit hit;
    EXPECT_THROW(RayRecord::read(reader, path, hit, carried), BadInput);
    EXPECT_THROW(RayRecord::measure(records, 1), BadInput);
  }
}

}  // namespace
}  // namespace ferry::testing
