#include "protocol/wire/ray_record.h"

#include <gtest/gtest.h>

#include "render/path/impossible_ray.h"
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

// Random in every byte but its padding. So a field that the codec does not list is found out.
template <PlainData T>
T with_random_fields(uint64_t seed) {
  T record = with_random_bits<T>(seed);
  if constexpr (std::is_same_v<T, PathRay>) {
    record.role = PathRay::Role::kRetrace;
    record.lobe = Sight::kMedium;
    record.counted_lights.were_sampled = record.retrace.label.is_indirect = true;
    record.retrace.label.has_small_credit = true;
    record.is_past_cut = true;
    record.walk.step = WalkState::kMostSteps;
    record.walk.length = 0.123f;
    record.fibres = record.collisions = record.crossings = 0x3ff;
    record.panes = PathRay::kMostPanes - record.minor_vertices();
    record.bounce = kMaxBounces + PathRay::kMostPanes;
  } else {
    record.met_sheets = record.label.is_indirect = record.label.has_small_credit = true;
  }
  record.leaves_fibre = true;
  record.caught = Caught::kInPlate;
  return record;
}

// Only gcc can tell padding from fields.
template <PlainData T>
void expect_same_fields([[maybe_unused]] T read, [[maybe_unused]] T written) {
  EXPECT_EQ(read.key, written.key);
  EXPECT_EQ(bits_of(read.ray), bits_of(written.ray));
#if __has_builtin(__builtin_clear_padding)
  __builtin_clear_padding(&read);
  __builtin_clear_padding(&written);
  EXPECT_EQ(bits_of(read), bits_of(written));
#endif
}

void expect_measured(ByteView records, size_t bytes) {
  EXPECT_EQ(records.size(), bytes);
  EXPECT_EQ(RayRecord::measure(records, 1).bytes, bytes);
  for (size_t size = 1; size < records.size(); ++size)
    EXPECT_THROW(RayRecord::measure(records.first(size), 1), BadInput);
}

void expect_round_trip(const PathRay& path, const Hit& hit, Site site, size_t bytes) {
  const Cursor cursor{site, kInfinity};
  Bytes records;
  RayRecord::write(records, path, hit, cursor);
  expect_measured(records, bytes);
  CarriedInstances carried;
  ByteReader reader(records);
  ASSERT_FALSE(RayRecord::is_shadow(reader));
  auto path_read = with_random_fields<PathRay>(3);
  auto hit_read = with_random_bits<Hit>(4);
  EXPECT_EQ(RayRecord::read(reader, path_read, hit_read, carried), cursor);
  expect_same_fields(path_read, path);
  EXPECT_EQ(bits_of(hit_read), bits_of(hit));
  EXPECT_TRUE(reader.empty());
}

void expect_round_trip(const ShadowRay& shadow, Site site, size_t bytes) {
  const Cursor cursor{site, kInfinity};
  Bytes records;
  RayRecord::write(records, shadow, cursor);
  expect_measured(records, bytes);
  CarriedInstances carried;
  ByteReader reader(records);
  ASSERT_TRUE(RayRecord::is_shadow(reader));
  auto read = with_random_fields<ShadowRay>(3);
  EXPECT_EQ(RayRecord::read(reader, read, carried), cursor);
  expect_same_fields(read, shadow);
  EXPECT_TRUE(reader.empty());
}

TEST(RayRecord, KeepsEveryBitOfAPathInTheBytesThatItClaims) {
  const auto full = with_random_fields<PathRay>(1);
  expect_round_trip(full, {}, 0, 120 + sizeof(WalkState) + sizeof(SolidStack));
  const PathRay path{.ray = {full.ray.origin, full.ray.direction},
                     .key = full.key,
                     .bounce = kMaxBounces,
                     .throughput = full.throughput,
                     .pdf = full.pdf,
                     .cone_width = full.cone_width,
                     .cone_spread = full.cone_spread,
                     .receiver_normal = full.receiver_normal};
  const Hit hit{.id = 0x0123456789abcdef,
                .distance = 2.5f,
                .site = 77,
                .primitive = 0xffff,
                .shape = 0x76543210,
                .kind = Hit::Kind::kPrimitive};
  expect_round_trip(path, {}, 0xfffe, 48);
  expect_round_trip(path, {}, 0xffff, 51);
  expect_round_trip(path, hit, kNoSite, 68);
  expect_round_trip(
      path, {7, 1, 77, 0x10000, 3, 9, Hit::Kind::kPrimitive, 0, Hit::Placement::kListed}, 5, 77);
  for (const Hit::Kind kind : {Hit::Kind::kShotLight, Hit::Kind::kClearLight, Hit::Kind::kSky})
    expect_round_trip(path, {.distance = 1, .primitive = 7, .kind = kind}, 5, 73);
  expect_round_trip({.key = {{3, 30'000}, 0xffff}}, {}, 0, 9);
  expect_round_trip({.key = {{3, 4}}}, hit, 0, 29);
}

TEST(RayRecord, KeepsEveryBitOfAShadowRay) {
  const auto full = with_random_fields<ShadowRay>(2);
  expect_round_trip(full, 6, 91);
  ShadowRay shadow{.ray = {full.ray.origin, full.ray.direction},
                   .key = full.key,
                   .distance = kInfinity,
                   .light = full.light};
  expect_round_trip(shadow, 6, 45);
  shadow.distance = 2;
  expect_round_trip(shadow, 6, 49);
  expect_round_trip(shadow, kMaxSites - 1, 52);
  shadow.label = {.group = 9, .is_indirect = true};
  expect_round_trip(shadow, 6, 50);
}

TEST(RayRecord, SendsOnlyTheFieldsThatAreInUse) {
  expect_round_trip({.bounce = 1, .unlinked = 3}, {}, 0, 48 + 2 + sizeof(PathRay::unlinked));
  expect_round_trip({.distance = kInfinity, .label = {.blockers = 9}, .met_sheets = true}, 6,
                    45 + 1 + sizeof(LinkSet));
}

TEST(RayRecord, SendsFewSolidsForARayThatIsInFew) {
  PathRay path{.bounce = 1};
  const auto solid = with_random_fields<PathRay>(1).solids.solids[0];
  for (const size_t place : {0, 1, 2}) {
    path.solids.solids[place] = solid;
    expect_round_trip(path, {}, 0,
                      place == 0 ? 48 + 2 + sizeof(Solid) : 48 + 4 + 3 * sizeof(Solid));
  }
}

TEST(RayRecord, RefusesAPartThatNoRayHas) {
  Bytes sound;
  RayRecord::write(sound, ShadowRay{.distance = kInfinity}, {6, kInfinity});
  for (const Bytes& more_head : {Bytes{0x80, 0x80, 0x40}, Bytes(20, 0x80)}) {
    Bytes records = sound;
    records[0] |= 0x80;
    records.insert(records.begin() + 1, more_head.begin(), more_head.end());
    EXPECT_THROW(RayRecord::measure(records, 1), BadInput);
    CarriedInstances carried;
    ByteReader reader(records);
    ShadowRay read;
    EXPECT_THROW(RayRecord::read(reader, read, carried), BadInput);
  }
}

TEST(RayRecord, SaysExactlyHowFarARayHasGot) {
  const Cursor cursor{5, 1.2345678f};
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
    EXPECT_EQ(std::tuple(a.id, bits_of(a.bounds), bits_of(a.pose), bits_of(a.flow)),
              std::tuple(b.id, bits_of(b.bounds), bits_of(b.pose), bits_of(b.flow)));
  };
  auto instance = with_random_bits<CarriedInstance>(5);
  instance.bounds = {{1, 2, 3}, {4, 5, 6}};
  CarriedInstance nested = with_random_bits<CarriedInstance>(6);
  nested.bounds = {};
  const Errands errands = {{.site = 70'000, .entry = 1.25f, .depth = 1, .instance = instance},
                           {.site = 5, .clear = 2, .entry = 1.5f, .place = 7},
                           {.site = 6, .depth = 3, .inside = {1, 4}, .instance = nested}};
  Bytes records;
  RayRecord::write(records, {.bounce = 1},
                   {7, 1, 0, 9, 100'000, 3, Hit::Kind::kPrimitive, 0, Hit::Placement::kCarried},
                   {.site = 5, .clear = kInfinity, .own_instance = 11}, {&instance, errands});
  EXPECT_EQ(records.size(),
            68 + 101 + 99 + 17 + 83 + 3 * (sizeof(instance.excess) + sizeof(instance.flow)));
  EXPECT_EQ(RayRecord::measure(records, 1).bytes, records.size());

  CarriedInstances carried;
  carried.add(CarriedInstance{});
  ByteReader reader(records);
  PathRay path;
  Hit hit;
  const Cursor cursor = RayRecord::read(reader, path, hit, carried);
  EXPECT_EQ(cursor.own_instance, 11);
  const SceneIndex scene(encode_index({{{{.prototype = 1, .boxes = {{{}, {}}}}}}, {}, {{}}}), "a");
  expect_equal(*carried.instance_of(hit, scene.map()), instance);
  const std::span<const Errand> read = carried.errands_of(cursor);
  ASSERT_EQ(read.size(), errands.size());
  const auto numbers = [](const Errand& e) {
    return std::tuple(e.site, e.clear, e.entry, e.place, e.depth, e.inside.near, e.inside.far);
  };
  for (size_t i = 0; i < read.size(); ++i) {
    expect_equal(read[i].instance, errands[i].instance);
    EXPECT_EQ(numbers(read[i]), numbers(errands[i]));
  }
  records.pop_back();
  EXPECT_THROW(RayRecord::measure(records, 1), BadInput);
}

TEST(RayRecord, RefusesMoreErrandsThanARayCanHave) {
  Bytes records;
  RayRecord::write(records, ShadowRay{}, {5}, {nullptr, Errands(Errand::kMost + 1)});
  CarriedInstances carried;
  ByteReader reader(records);
  ShadowRay shadow;
  EXPECT_THROW(RayRecord::read(reader, shadow, carried), ImpossibleRay);
}

TEST(RayRecord, CarriesTheExcessOfAFineRayAndOfItsInstances) {
  Errands errands = {{.site = 3, .depth = 1, .instance = with_random_bits<CarriedInstance>(6)}};
  errands[0].instance.bounds = {};
  errands[0].instance.flow = {};
  // The first starts on a float, and must still be fine when it is read.
  for (const Vec3d start : {Vec3d{1, 2, 3}, Vec3d{500'000.3, 4'000'000.1, 0}}) {
    const ShadowRay shadow{.ray = ray_from(start, Vec3f{0, 1, 0}, true), .distance = kInfinity};
    Bytes records;
    RayRecord::write(records, shadow, {5, kInfinity}, {nullptr, errands});
    EXPECT_EQ(records.size(), 45 + 1 + 12 + 1 + 82 + 12);
    CarriedInstances carried;
    ByteReader reader(records);
    ShadowRay read;
    const Cursor cursor = RayRecord::read(reader, read, carried);
    EXPECT_TRUE(is_fine(read.ray));
    EXPECT_EQ(bits_of(read.ray), bits_of(shadow.ray));
    EXPECT_EQ(bits_of(carried.errands_of(cursor)[0].instance.excess),
              bits_of(errands[0].instance.excess));
  }
}

TEST(RayRecord, RefusesAHitThatNoPathCanHave) {
  for (const Hit hit : {Hit{.kind = Hit::Kind::kSheets}, Hit{.kind = Hit::Kind{200}},
                        Hit{.kind = Hit::Kind::kPrimitive, .primitive_kind = 200}}) {
    Bytes records;
    RayRecord::write(records, PathRay{}, hit, {});
    CarriedInstances carried;
    ByteReader reader(records);
    PathRay path;
    Hit read;
    EXPECT_THROW(RayRecord::read(reader, path, read, carried), ImpossibleRay);
  }
}

TEST(RayRecord, RefusesARecordThatIsCutShortOrOfNoKind) {
  for (const Bytes& records : {Bytes(47, 0x10), Bytes(67, 0x30), Bytes(8, 0), Bytes(200, 0xfc)}) {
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
