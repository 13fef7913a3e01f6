#include "import/udim_sink.h"

#include <gtest/gtest.h>

#include <set>

#include "base/sampling/random.h"
#include "import/recording_sink.h"

namespace ferry {
namespace {

constexpr AssetKey kSet = 1;
constexpr AssetKey kOtherSet = 2;

// A closed octahedron, whose triangles each lie over many tiles of two sets that are mapped apart.
// A tile's key is its number.
void pour_octahedron(uint64_t seed, SceneSink& behind, bool has_seams = false,
                     bool is_skewed = true) {
  UdimSink sink(behind);
  UdimSink::Tiles tiles;
  for (UdimNumber number = kFirstUdim; number < kFirstUdim + 70; ++number) tiles[number] = number;
  sink.add_set(kSet, tiles);
  sink.add_set(kOtherSet, tiles);

  const Material material{.bindings = {{kSet}, {kOtherSet, {{0.6f, 0.3f}, {-0.3f, 0.6f}, {1, 0}}}}};
  Mesh mesh{.material = std::make_shared<Material>(material),
            .positions = {{1, 0, 0}, {0, 1, 0}, {-1, 0, 0}, {0, -1, 0}, {0, 0, 1}, {0, 0, -1}}};
  for (uint64_t i = 0; i < mesh.positions.size(); ++i)
    mesh.uvs.push_back(
        {12 * unit_float(hash_of(seed, i, 0)) - 1, 2 - 9 * unit_float(hash_of(seed, i, 1))});
  for (uint32_t i = 0; i < 4; ++i) {
    mesh.triangles.push_back({i, (i + 1) % 4, 4});
    mesh.triangles.push_back({(i + 1) % 4, i, 5});
  }
  if (has_seams) {
    // Only without this are some crossings exactly on their edges.
    for (Vec3f& p : mesh.positions)
      p += is_skewed ? Vec3f{0.31f * p.y + 3, 0.17f * p.z + 5, 0.23f * p.x + 7} : Vec3f{};
    mesh.positions.push_back(mesh.positions[0]);
    mesh.uvs.push_back({3.3f, -4.4f});
    mesh.triangles[0][0] = mesh.positions.size() - 1;
  }
  sink.add_mesh(std::move(mesh), {}, 0, "here");
}

TEST(UdimSink, CutsByTheSecondCoordinatesIfTheSetReadsThem) {
  testing::RecordingSink recorded;
  UdimSink sink(recorded);
  sink.add_set(kSet, {{1001, 1001}, {1002, 1002}});
  sink.add_mesh({.material = std::make_shared<Material>(
                     Material{.bindings = {{.texture = kSet, .uv_set = 1}}}),
                 .positions = {{0, 0, 0}, {2, 0, 0}, {0, 1, 0}},
                 .triangles = {{0, 1, 2}},
                 .second_uvs = {{0, 0}, {2, 0}, {0, 1}}},
                {}, 0, "here");
  ASSERT_EQ(recorded.meshes.size(), 2);
  float area = 0;
  for (const auto& [mesh, transform, prototype] : recorded.meshes) {
    const auto column = static_cast<float>(mesh.material->bindings[0].texture - 1001);
    for (const auto& [a, b, c] : mesh.triangles) {
      const std::vector<Vec3f>& p = mesh.positions;
      const bool is_sliver = cross(p[b] - p[a], p[c] - p[a]) == Vec3f{};
      area += cross(p[b] - p[a], p[c] - p[a]).z / 2;
      for (const uint32_t i : {a, b, c}) {
        EXPECT_TRUE(is_sliver || mesh.second_uvs.at(i) == (Vec2f{p[i].x, p[i].y}));
        EXPECT_LE(std::abs(mesh.second_uvs.at(i).x - column - 0.5f), 0.5f);
        EXPECT_LE(std::abs(mesh.second_uvs.at(i).y - 0.5f), 0.5f);
      }
    }
  }
  EXPECT_EQ(area, 1);
}

void expect_closed_after_cutting(bool has_seams, bool is_skewed = true) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    testing::RecordingSink recorded;
    pour_octahedron(seed, recorded, has_seams, is_skewed);
    using Point = std::array<float, 3>;
    std::map<std::pair<Point, Point>, int> unmatched;
    for (const auto& [mesh, transform, prototype] : recorded.meshes) {
      for (const auto& triangle : mesh.triangles) {
        for (int i = 0; i < 3; ++i) {
          const auto from = std::bit_cast<Point>(mesh.positions[triangle[i]]);
          const auto to = std::bit_cast<Point>(mesh.positions[triangle[(i + 1) % 3]]);
          ++unmatched[{from, to}];
          --unmatched[{to, from}];
        }
      }
    }
    EXPECT_GT(unmatched.size(), 500);
    EXPECT_EQ(std::ranges::count_if(unmatched, [](const auto& edge) { return edge.second != 0; }),
              0)
        << seed;
  }
}

TEST(UdimSink, CuttingLeavesAClosedMeshClosed) { expect_closed_after_cutting(false); }

TEST(UdimSink, CuttingOpensNoCrackAtASeam) { expect_closed_after_cutting(true); }

// A transform would round such a crossing off its edge.
TEST(UdimSink, ACrossingExactlyOnASeamIsJoinedToItToo) { expect_closed_after_cutting(true, false); }

TEST(UdimSink, EveryPieceLiesWithinTheTilesThatItNames) {
  testing::RecordingSink recorded;
  pour_octahedron(0, recorded);
  std::set<AssetKey> named;
  for (const auto& [mesh, transform, prototype] : recorded.meshes) {
    for (const TextureBinding& binding : mesh.material->bindings) {
      if (binding.texture < kFirstUdim) continue;
      named.insert(binding.texture);
      for (const Vec2f uv : mesh.uvs) {
        EXPECT_NEAR(binding.transform.point(uv).x, 0.5, 0.5001);
        EXPECT_NEAR(binding.transform.point(uv).y, 0.5, 0.5001);
      }
    }
  }
  EXPECT_GT(named.size(), 10);
}

// Its cuts are rounded by more than a tile, so some leave nothing on one side.
TEST(UdimSink, ATriangleThatReachesFarOutsideTheSetIsKept) {
  testing::RecordingSink recorded;
  UdimSink sink(recorded);
  sink.add_set(kSet, {{kFirstUdim, kFirstUdim}});
  sink.add_mesh({.material = std::make_shared<Material>(Material{.bindings = {{kSet}}}),
                 .positions = {{0, 0, 0}, {1, 0, 0}, {0, 1, 0}},
                 .uvs = {{-4e9f, 0}, {3, 0}, {8, 1}},
                 .triangles = {{0, 1, 2}}},
                {}, 0, "here");
  EXPECT_FALSE(recorded.meshes.empty());
}

}  // namespace
}  // namespace ferry
