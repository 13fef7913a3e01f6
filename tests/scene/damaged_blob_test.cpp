#include <gmock/gmock.h>

#include "base/formats.h"
#include "base/sections.h"
#include "base/system/file.h"
#include "base/units.h"
#include "render/cast/ray_caster.h"
#include "scene/region_cache.h"
#include "support/hostile_scene.h"

// A checksum catches damage first. These are for a blob that is wrong under a right checksum.
namespace ferry::testing {
namespace {

// `use` must either work or throw BadInput; the sanitizers see to the rest.
template <typename Use>
void try_damage(const Bytes& blob, Use use) {
  const auto refused = ::testing::ThrowsMessage<BadInput>(::testing::HasSubstr("the-blob"));
  for (size_t size = 0; size < blob.size() - 64; size += 61) {
    const Bytes start(blob.begin(), blob.begin() + static_cast<ptrdiff_t>(size));
    ASSERT_THAT([&] { use(start); }, refused) << size << " bytes";
  }
  Random random(1);
  int refusals = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    Bytes changed = blob;
    const uint32_t place = random.below(blob.size());
    changed[place] ^= 1 << random.below(8);
    try {
      use(changed);
    } catch (const BadInput&) {
      ++refusals;
    }
  }
  EXPECT_GT(refusals, 100);
}

struct OneRegion final : RegionFinder {
  explicit OneRegion(const ResidentRegion& only) : region(only) {}
  const ResidentRegion* find(uint32_t /*region*/) override { return &region; }
  uint64_t releases() const override { return 0; }

  const ResidentRegion& region;
};

TEST(DamagedBlob, OfARegionIsRefusedOrHarmless) {
  const BakedScene scene({{lumpy_ball(1, 8)}}, {});
  Random random(2);
  try_damage(scene.read(scene.index()->regions()[0].blob), [&](const Bytes& blob) {
    const ResidentRegion region(blob, {}, "the-blob");
    OneRegion finder(region);
    VisitCounter visits(1);
    std::vector<Cast> casts(100);
    for (Cast& cast : casts)
      cast = Cast::of_path(ray_through({}, random_direction(random)), {}, {.site = 0});
    RayCaster(scene.index()->map(), finder, visits).cast(casts);
  });
}

// A blob that is cut at one of these is whole, if the sections that follow are optional.
std::set<size_t> ends_of_sections(const Bytes& blob) {
  std::set<size_t> ends = {kTagBytes};
  SectionReader reader(blob, "the-blob");
  while (*ends.rbegin() < blob.size()) {
    const auto section = reader.next<uint8_t>();
    ends.insert(section.data() + section.size() - blob.data());
  }
  return ends;
}

// Every cut and every changed word of the framing, for the converters.
TEST(DamagedBlob, OfAReleasedFormatIsRefusedOrHarmless) {
  std::set<std::string> tried;
  const auto open = [](std::string_view kind, const Bytes& blob) {
    if (kind == "FerryIx") SceneIndex(blob, "the-blob").hull();
    if (kind == "FerryMk") AlphaMask(blob, "the-blob").coverage({1, 1}, Wrap::kClamp, Wrap::kClamp);
    if (kind != "FerryRg" && kind != "FerryRx") return;
    const Region region(blob, "the-blob");
    for (size_t i = 0; i < region.extras.size(); ++i) region.extras[i].is_anisotropic();
  };
  for (const auto& file : std::filesystem::recursive_directory_iterator(FERRY_RELEASED)) {
    if (!BlobId::parse(file.path().filename().string())) continue;
    const Bytes blob = read_file(file);
    const std::string tag(text_of(blob).substr(0, kTagBytes));
    if (!tag.starts_with("Ferry") || tag == kImageTag || !tried.insert(tag).second) continue;
    const std::string kind = tag.substr(0, kTagBytes - 1);
    ASSERT_NO_THROW(open(kind, blob)) << tag;
    const bool has_optional_sections = tag == "FerryIx7" || tag == "FerryRg5";
    const auto whole_sizes = has_optional_sections ? ends_of_sections(blob) : std::set<size_t>();
    for (size_t place = 0; place < blob.size(); place += 4) {
      const Bytes start(blob.begin(), blob.begin() + static_cast<ptrdiff_t>(place));
      if (!whole_sizes.contains(place)) {
        ASSERT_THROW(open(kind, start), BadInput) << tag << " cut at " << place;
      }
      Bytes changed = blob;
      changed[place] ^= 0x1c;
      try {
        open(kind, changed);
      } catch (const BadInput& error) {
        ASSERT_THAT(error.what(), ::testing::HasSubstr("the-blob"));
      }
    }
  }
  EXPECT_GE(tried.size(), 8);
}

// The cuts that the last test leaves out, in every blob of d44ac740. Those that open leave an index
// with all but its optional sections, or a region whose sections need none of those that are gone.
TEST(DamagedBlob, ThatIsCutAtASectionsEndIsRefusedUnlessItIsWhole) {
  int indexes = 0;
  int regions = 0;
  const std::filesystem::path folder = std::filesystem::path(FERRY_RELEASED) / "d44ac740";
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
    if (!BlobId::parse(file.path().filename().string())) continue;
    const Bytes blob = read_file(file);
    const bool is_index = text_of(blob).starts_with("FerryIx7");
    if (!is_index && !text_of(blob).starts_with("FerryRg5")) continue;
    for (const size_t end : ends_of_sections(blob)) {
      if (end == blob.size()) break;
      const Bytes start(blob.begin(), blob.begin() + static_cast<ptrdiff_t>(end));
      try {
        if (is_index) {
          EXPECT_EQ(SceneIndex(start, "the-blob").counts().triangles,
                    SceneIndex(blob, "whole").counts().triangles);
        } else {
          const Region region(start, "the-blob");
        }
        ++(is_index ? indexes : regions);
      } catch (const BadInput& error) {
        EXPECT_THAT(error.what(), ::testing::HasSubstr("the-blob"));
      }
    }
  }
  EXPECT_EQ(indexes, 8);
  EXPECT_EQ(regions, 618);
}

TEST(DamagedBlob, ThatIsBiggerThanTheIndexSaysIsRefused) {
  const BakedScene scene({{lumpy_ball(1, 8)}}, {});
  const BakedScene bigger({{lumpy_ball(1, 16)}}, {});
  RegionCache cache(*scene.index(), scene, kMegabyte);
  const auto swapped = [&](const BlobId&) {
    return bigger.read(bigger.index()->regions()[0].blob);
  };
  EXPECT_THROW(cache.load(0, swapped), BadInput);
}

TEST(DamagedBlob, OfTheIndexIsRefusedOrHarmless) {
  const BakedScene scene(hostile_scene({}), {16'000, true});
  const ByteView whole = scene.index()->blob();
  Random random(2);
  try_damage({whole.begin(), whole.end()}, [&](const Bytes& blob) {
    const SceneIndex index(blob, "the-blob");
    for (int number = 0; number < 30; ++number) {
      const SlabRay ray(ray_through({}, random_direction(random)));
      index.map().for_each_box(SceneMap::kWorld, ray, kInfinity, [&](Site site, float) {
        EXPECT_LT(site, index.regions().size());
        return kInfinity;
      });
    }
  });
}

TEST(DamagedBlob, AnIndexWhoseRegionsShareOrRepeatCompanionsIsRefused) {
  ScenePart whole{.assets = {{1, {}, 1, AssetKind::kMask}, {2, {}, 1, AssetKind::kMask}}};
  whole.regions.assign(2, {.boxes = {Box{{0, 0, 0}, {1, 1, 1}}}, .assets = {1, 2}});
  const SceneIndex sound(encode_index({whole, {}, {{"default", "{}"}}}), "the-blob");
  const auto with_zero_for = [&](const uint32_t& word) {
    Bytes blob(sound.blob().begin(), sound.blob().end());
    const auto* start = reinterpret_cast<const uint8_t*>(&word);
    std::fill_n(blob.begin() + (start - sound.blob().data()), sizeof(word), 0);
    return blob;
  };
  EXPECT_THROW(SceneIndex(with_zero_for(sound.regions()[1].first_companion), "shared"), BadInput);
  EXPECT_THROW(SceneIndex(with_zero_for(sound.companions(0)[1]), "repeated"), BadInput);
}

TEST(DamagedBlob, AnIndexWhoseOriginIsOutOfRangeIsRefused) {
  for (const double far : {1e200, std::nan("")})
    EXPECT_THROW(SceneIndex(encode_index({{}, {0, far, 0}, {{"a", "{}"}}}), "index"), BadInput);
}

TEST(DamagedBlob, AnInstanceOfAPrototypeThatTheMapLacksIsRefused) {
  const ScenePart whole{.regions = {{.prototype = 3, .boxes = {{{0, 0, 0}, {1, 1, 1}}}}}};
  const SceneIndex index(encode_index({whole, {}, {{"a", "{}"}}}), "index");
  EXPECT_EQ(index.map().tree_of_prototype(3), index.map().tree_of_region(0));
  for (const AssetKey key : {0, 2, 4}) EXPECT_THROW(index.map().tree_of_prototype(key), BadInput);
}

// Rays would search it as a piece of the world, and then could never shade their hits in it.
TEST(DamagedBlob, AMapWithARegionInTwoTreesIsRefused) {
  const Box box{{0, 0, 0}, {1, 1, 1}};
  SectionWriter writer("some-map");
  SceneMap::encode({.regions = {{.boxes = {box}}, {.prototype = 3, .boxes = {box}}}}, writer);
  Bytes blob = std::move(writer).finish();
  const auto read_map = [&] {
    SectionReader reader(blob, "some-map", "the-blob");
    return SceneMap(SceneMap::Sections::read(reader), 2, reader);
  };
  EXPECT_TRUE(read_map().is_part(1));

  SectionReader sections(blob, "some-map", "the-blob");
  sections.next_bytes();  // The trees.
  sections.next_bytes();  // The nodes.
  const ByteView region_of_each_leaf = sections.next_bytes();
  blob[region_of_each_leaf.data() - blob.data()] = 1;
  EXPECT_THAT(read_map, ::testing::ThrowsMessage<BadInput>(::testing::HasSubstr("two trees")));
}

TEST(DamagedBlob, PartsThatDoNotAddUpMakeNoIndex) {
  const auto index_of = [](const ScenePart& part) {
    encode_index({decode_part(encode_part(part), "part"), {}, {{"a", "{}"}}});
  };
  const Box box{{0, 0, 0}, {1, 1, 1}};
  EXPECT_NO_THROW(index_of({.regions = {{.boxes = {box}}}}));
  EXPECT_THROW(index_of({.regions = {{.boxes = {{{0, std::nanf(""), 0}, {}}}}}}), BadInput);
  EXPECT_THROW(index_of({.regions = {{.boxes = {box}, .assets = {1}}}}), BadInput);
  EXPECT_THROW(index_of({.assets = {{1, {1, 1}}, {1, {2, 2}}}}), BadInput);
}

}  // namespace
}  // namespace ferry::testing
