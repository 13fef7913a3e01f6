#include "scene/primitives/triangle_packing.h"

#include <gtest/gtest.h>

#include <set>

#include "geometry/bvh_builder.h"
#include "scene/primitives/triangles.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

constexpr uint32_t kSurfaces = 5;

// Triangles of arbitrary bits, which vary in the lowest `bits` and take up to `distinct` values.
struct Specimen {
  Specimen(Random& random, uint32_t count, uint32_t vertex_count, uint32_t distinct) {
    const auto new_column = [&] {
      const uint32_t base = random.below(UINT32_MAX);
      const uint32_t bits = random.below(33);
      return [=, &random] {
        return base ^ _bzhi_u32(static_cast<uint32_t>(scramble(random.below(distinct))), bits);
      };
    };
    std::vector<decltype(new_column())> columns;
    while (columns.size() < 9) columns.push_back(new_column());
    const auto real = [&](int column) { return std::bit_cast<float>(columns[column]()); };
    const uint32_t uv_sets = random.below(3);
    for (uint32_t i = 0; i < vertex_count; ++i) {
      source.vertices.push_back({{real(0), real(1), real(2)}, columns[3]()});
      if (uv_sets > 0) source.uvs.push_back({real(4), real(5)});
      if (uv_sets > 1) source.second_uvs.push_back({real(6), real(7)});
    }
    std::vector<Box> boxes;
    for (uint32_t i = 0; i < count; ++i) {
      const auto vertex = [&] { return random.below(vertex_count); };
      source.triangles.push_back(
          {{vertex(), vertex(), vertex()}, random.below(kSurfaces), columns[8]()});
      boxes.push_back({{static_cast<float>(i), 0, 0}, {static_cast<float>(i + 1), 1, 1}});
    }
    region.materials.resize(2);
    region.materials[1].parameters.thin_walled = 1;
    region.bindings.resize(1);
    region.surfaces.assign(kSurfaces, {.cut_out = RegionSurface::kOpaque});
    region.surfaces[0].cut_out = 0;
    region.surfaces[1].material = 1;
    region.triangle_nodes = nodes = build_bvh(boxes, {}).nodes;
    pack_triangles({source.triangles, source.vertices, source.uvs, source.second_uvs}, region);
  }

  IndexedTriangles<OwnedArray> source;
  std::vector<BvhNode> nodes;  // They lead to the source's triangles.
  RegionContents region;
};

template <typename T>
auto bits_of(const T& value) {
  return std::bit_cast<std::array<uint32_t, sizeof(T) / 4>>(value);
}

void expect_leaf(const Specimen& specimen, uint32_t first_of_source, const uint32_t* first_word,
                 uint32_t count) {
  const auto& source = specimen.source;
  const std::array<Point8, 3> lanes = PackedTriangle(first_word).lanes(count);
  const uint32_t see_through = PackedTriangle(first_word).see_through(count);
  for (uint32_t lane = 0; lane < kMaxLeafItems; ++lane) {
    const RegionTriangle& wanted = source.triangles[first_of_source + min(lane, count - 1)];
    const PackedTriangle found(first_word + min(lane, count - 1));
    ASSERT_EQ(found.surface(), wanted.surface);
    ASSERT_EQ(found.index(), wanted.index);
    ASSERT_EQ((see_through >> lane & 1) != 0, lane < count && wanted.surface < 2);
    for (int corner = 0; corner < 3; ++corner) {
      const uint32_t vertex = wanted.vertices[corner];
      const auto& [x, y, z] = lanes[corner].axis;
      const auto position = bits_of(source.vertices[vertex].position);
      ASSERT_EQ(bits_of(found.corners()[corner]), position);
      ASSERT_EQ(bits_of(Vec3f{x[lane], y[lane], z[lane]}), position);
      ASSERT_EQ(found.normals()[corner], source.vertices[vertex].normal);
      for (uint8_t set = 0; const std::vector<Vec2f>* uvs : {&source.uvs, &source.second_uvs})
        ASSERT_EQ(bits_of(found.uvs(set++)[corner]),
                  bits_of(uvs->empty() ? Vec2f{} : (*uvs)[vertex]));
    }
  }
}

TEST(TrianglePacking, KeepsEveryBitAndKnowsWhichWordsAreTriangles) {
  Random random(1);
  for (int trial = 0; trial < 400; ++trial) {
    const uint32_t count = trial % 8 == 0 ? 512 : 1 + random.below(300);
    const uint32_t vertices = 1 << random.below(15);
    const Specimen specimen(random, count, vertices, 1 << random.below(12));
    const Region region(encode_region(specimen.region), "region");
    std::set<uint32_t> numbers;
    for (size_t i = 0; i < specimen.nodes.size(); ++i) {
      const BvhNode& before = specimen.nodes[i];
      const BvhNode& after = region.triangle_nodes[i];
      for (const int lane : before.lanes()) {
        if (before.count[lane] == 0) continue;
        const uint32_t first = after.first_item + after.offset[lane];
        ASSERT_NO_FATAL_FAILURE(expect_leaf(specimen, before.first_item + before.offset[lane],
                                            &region.triangle_words[first], after.count[lane]));
        for (uint32_t k = 0; k < after.count[lane]; ++k) numbers.insert(first + k);
      }
    }
    ASSERT_EQ(numbers.size(), count);
    for (uint32_t word = 0; word < region.triangle_words.size() + 2; ++word)
      ASSERT_EQ(Triangles::holds(region, word), numbers.contains(word));
  }
}

// The words have an allocation of their own, so that the address sanitizer sees any stray read.
TEST(TrianglePacking, AnyFlippedBitIsRefusedOrHarmless) {
  Random random(2);
  const Specimen specimen(random, 20, 15, 5);
  const Region sound(encode_region(specimen.region), "region");
  size_t refusals = 0;
  std::set<uint64_t> outcomes;
  for (size_t bit = 0; bit < 32 * sound.triangle_words.size(); ++bit) {
    std::vector<uint32_t> words(sound.triangle_words.begin(), sound.triangle_words.end());
    words[bit / 32] ^= 1U << bit % 32;
    const RegionView damaged{.triangle_nodes = sound.triangle_nodes,
                             .triangle_words = words,
                             .surfaces = sound.surfaces};
    if (!has_sound_clusters(damaged)) {
      ++refusals;
      continue;
    }
    for (uint32_t word = 0; word < words.size(); ++word) {
      if (!is_triangle_of(damaged, word)) continue;
      const Triangles::Record triangle = Triangles::Records{words.data()}[word];
      ASSERT_LT(triangle.surface, kSurfaces);
      outcomes.insert(Triangles::hash(sound, triangle) + bits_of(triangle.packed.lanes(1))[71]);
    }
  }
  EXPECT_GT(refusals, 400);
  EXPECT_GT(outcomes.size(), 400);
}

TEST(TrianglePacking, ASmoothMeshTakesUnder25BytesATriangle) {
  Mesh ball = lumpy_ball(1, 100);
  ball.uvs.clear();
  const BakedScene scene({{ball}}, {});
  EXPECT_LT(scene.index()->geometry_bytes(), 25 * ball.triangles.size());
}

}  // namespace
}  // namespace ferry::testing
