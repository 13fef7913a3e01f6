#include "scene/primitives/curve_segments.h"

#include "bake/placed_mesh.h"
#include "bake/primitives/curve_welding.h"
#include "geometry/curves/curve_ray.h"
#include "support/baked_scene.h"
#include "support/chi_square.h"

namespace ferry::testing {
namespace {

struct Groom {
  CurveForm form = CurveForm::kRound;
  uint32_t keys = 1;
  uint32_t hairs = 150;
  uint32_t points = 6;
  float size = 1;
  float radius = 0.004f;  // Of the size.
  Vec3f middle{};
};

Vec3f jitter(Uniform& uniform) { return {uniform() - 0.5f, uniform() - 0.5f, uniform() - 0.5f}; }

// Every fourth hair runs exactly along an axis.
Mesh grown(const Groom& groom) {
  Strands strands{.form = groom.form, .keys = groom.keys};
  strands.counts.assign(groom.hairs, groom.points);
  for (uint32_t key = 0; key < groom.keys; ++key) {
    Uniform uniform;
    for (uint32_t hair = 0; hair < groom.hairs; ++hair) {
      Vec3f at = jitter(uniform) + Vec3f{0.05f, 0, 0} * to_float(key * key);
      for (uint32_t point = 0; point < groom.points; ++point) {
        strands.points.push_back(
            {groom.middle + at * groom.size, groom.size * groom.radius * (0.5f + uniform())});
        if (groom.form == CurveForm::kRibbon) strands.across.push_back(jitter(uniform));
        if (key == 0) strands.uvs.push_back({to_float(hair), to_float(hair % 2 * point)});
        at += (hair % 4 == 0 ? Vec3f{0, 1, 0} : Vec3f{1, 1, to_float(key)} + jitter(uniform)) *
              (0.2f / to_float(groom.points));
      }
    }
  }
  return {.material = std::make_shared<Material>(Material{.extras = {.anisotropy = 1}}),
          .strands = std::move(strands)};
}

std::vector<std::unique_ptr<Region>> regions_of(const Groom& groom, const Cut& cut) {
  const BakedScene scene({{grown(groom)}}, cut);
  std::vector<std::unique_ptr<Region>> regions;
  for (const auto& region : scene.index()->regions())
    regions.push_back(std::make_unique<Region>(scene.read(region.blob), "a region"));
  return regions;
}

using Found = std::pair<float, uint32_t>;  // A distance and an index.

// It uses no tree.
Found nearest_of_all(const Region& region, const Ray& ray, float time) {
  Found nearest{kInfinity, 0};
  for (const SegmentRef ref : region.curves.segments) {
    const StoredSegment segment(region.curves, ref.point());
    const float own_time =
        time * static_cast<float>(segment.run().spans) - to_float(segment.span());
    if (own_time < 0 || own_time >= 1) continue;
    if (const std::optional<CurveHit> hit = meet(segment.at(own_time), ray, false))
      nearest = std::min(
          nearest, {to_float(hit->distance), CurveSegments::records(region)[ref.point()].index});
  }
  return nearest;
}

void search(const Region& region, const Ray& ray, float time, Found& nearest) {
  const CurveView& curves = region.curves;
  const auto search_leaf = [&](const CurveRay& aimed, std::span<const SegmentRef> leaf) {
    for (const int lane : Bits(aimed.screen(curves.points.data(), leaf, nearest.first))) {
      const uint32_t point = leaf[lane].point();
      if (const auto hit = meet(StoredSegment(curves, point).at(aimed.time()), ray, false)) {
        nearest = std::min(nearest,
                           {to_float(hit->distance), CurveSegments::records(region)[point].index});
      }
    }
  };
  walk_bvh(CurveSegments::nodes(region), SlabRay(ray), nearest.first, [&](uint32_t leaf, uint32_t) {
    const TimedCurveTree& timed = curves.trees[leaf];
    const KeyPair keys = KeyPair::at(time, timed.spans + 1);
    CurveRay aimed;
    if (keys.from != timed.span || !aimed.aim(timed.tree, ray, keys.weight)) return Walk::kContinue;
    std::vector<std::pair<BvhLink, float>> pending = {{BvhLink::to(timed.tree.root, 0), 0}};
    while (!pending.empty()) {
      const auto [link, entry] = pending.back();
      pending.pop_back();
      if (entry > nearest.first) continue;
      if (link.is_leaf()) {
        search_leaf(aimed, curves.segments.subspan(link.index(), link.count()));
        continue;
      }
      const CrossedChildren crossed = aimed.cross(curves.nodes[link.index()], nearest.first);
      for (const int lane : Bits(crossed.mask()))
        pending.emplace_back(crossed.link(lane), crossed.entries[lane]);
    }
    return Walk::kContinue;
  });
}

TEST(CurveSegments, NoTreeAndNoCutChangesAHit) {
  const Groom kGrooms[] = {{},
                           {.keys = 2, .radius = 1e-6f},
                           {.form = CurveForm::kFlat, .keys = 4, .size = 1e-5f},
                           {.form = CurveForm::kRibbon, .keys = 3, .size = 1e9f},
                           {.keys = 2, .middle = {4000, -900, 0.1f}},
                           {.hairs = 5, .points = 150, .radius = 0.02f}};
  for (const Groom& groom : kGrooms) {
    const auto whole = regions_of(groom, {});
    const auto parts = regions_of(groom, {.region_size = 3000});
    ASSERT_GT(parts.size(), 5);
    const CurveView& curves = whole.at(0)->curves;
    Uniform uniform;
    int hits = 0;
    for (uint32_t i = 0; i < 6000; ++i) {
      // It all but grazes a segment's end, which is where the boxes are tightest.
      const StoredSegment stored(curves, curves.segments[i % curves.segments.size()].point());
      const float own_time = i % 3 == 0 ? 0 : uniform();
      const float time = (to_float(stored.span()) + own_time) / to_float(max(groom.keys - 1, 1U));
      const CurveSegment segment = stored.at(own_time);
      Vec3f direction = jitter(uniform);
      if (i % 5 < 2) direction = {to_float(i % 5), -to_float(1 - i % 5), 0};
      const Vec3d aside =
          to_double(normalize(cross(direction, i % 7 == 0 ? Vec3f{0, 0, 1} : jitter(uniform))));
      const Vec3d target =
          segment.points[1] + aside * (segment.radii[1] * (1 - std::exp2(-30.0 * uniform())));
      const double distance = groom.size * std::exp2(30.0 * square(uniform()) - 10);
      const Ray ray = ray_from(target - to_double(direction) * distance, direction, true);

      const Found expected = nearest_of_all(*whole[0], ray, time);
      hits += expected.first < kInfinity ? 1 : 0;
      for (const auto* regions : {&whole, &parts}) {
        Found found{i % 2 == 0 ? kInfinity : expected.first,
                    expected.first < kInfinity ? UINT32_MAX : 0};
        for (const auto& region : *regions) search(*region, ray, time, found);
        ASSERT_EQ(found, expected) << "groom " << &groom - kGrooms << ", ray " << i;
      }
    }
    EXPECT_GT(hits, 500);
  }
}

TEST(CurveSegments, AHairOfSixPointsIsStoredOnceInAFewHundredBytes) {
  for (const auto& [keys, most] : {std::pair(1U, 225U), {2, 330}, {3, 530}}) {
    constexpr uint32_t kHairs = 10'000;
    const auto regions = regions_of({.keys = keys, .hairs = kHairs}, {.region_size = 1'000'000});
    size_t bytes = 0;
    size_t segments = 0;
    for (const auto& region : regions) {
      bytes += region->blob().size();
      segments += region->curves.segments.size();
    }
    EXPECT_GT(regions.size(), 1);
    EXPECT_LT(bytes / kHairs, most);
    EXPECT_EQ(segments, 5 * kHairs * max(keys - 1, 1U));
  }
}

TEST(CurveSegments, AnyOfThemComeOutOfAChunkAsTheyWentIn) {
  for (const Groom& groom :
       {Groom{}, Groom{.form = CurveForm::kRibbon, .keys = 5, .hairs = 6, .points = 200}}) {
    const Mesh mesh = grown(groom);
    const Transform turn = Transform::rotate(30, {1, 2, 3});
    MaterialTable table;
    Uniform uniform;
    std::vector<LooseSegment> sent;
    PlacedMesh(mesh, turn, table, "a groom").settle({}, [&]<typename T>(std::span<const T> batch) {
      if constexpr (std::is_same_v<T, LooseSegment>)
        std::ranges::copy_if(batch, std::back_inserter(sent),
                             [&](auto&) { return uniform() < 0.7f; });
    });
    SectionWriter writer("FerryTs1");
    Numbering<uint64_t> materials(0);
    write_chunk(sent, materials, writer);
    const Bytes chunk = std::move(writer).finish();
    SectionReader reader(chunk, "FerryTs1", "a chunk");
    std::vector<LooseSegment> received;
    read_chunk(reader, received);
    for (auto* list : {&sent, &received})
      std::ranges::sort(*list, {}, [](const LooseSegment& segment) { return rank_of(segment); });
    EXPECT_GT(sent.size(), 400);
    EXPECT_TRUE(std::ranges::equal(bytes_of(sent), bytes_of(received)));
  }
}

TEST(CurveSegments, ADamagedRegionIsRefusedOrIsSafeToSearch) {
  const auto sound = regions_of({.form = CurveForm::kRibbon, .keys = 3, .hairs = 20}, {});
  const ByteView blob = sound.at(0)->blob();
  Uniform uniform;
  int refused = 0;
  for (size_t place = 0; place < blob.size(); ++place) {
    Bytes damaged(blob.begin(), blob.end());
    damaged[place] ^= static_cast<uint8_t>(1 + 255 * uniform());
    try {
      const Region region(std::move(damaged), "a region");
      for (int i = 0; i < 20; ++i) {
        Found found{kInfinity, 0};
        search(region, {jitter(uniform), jitter(uniform)}, uniform(), found);
      }
    } catch (const BadInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace ferry::testing
