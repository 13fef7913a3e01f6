#include <gmock/gmock.h>

#include <set>

#include "bake/part_baker.h"
#include "base/error.h"
#include "base/sampling/random.h"
#include "geometry/sliver.h"
#include "test_scene.h"

namespace ferry::testing {
namespace {

constexpr uint64_t kSmall = 64 * kKilobyte;

bool contains(const Box& box, Vec3f point) { return !intersection(box, {point, point}).empty(); }

// Calls `visit(item, box)` with the decoded box of each item's leaf.
template <typename Visit>
void for_each_leaf_item(std::span<const BvhNode> nodes, Visit visit) {
  for (const BvhNode& node : nodes) {
    for (int lane = 0; lane < BvhNode::kWidth; ++lane) {
      if (node.offset[lane] == BvhNode::kNoChild) continue;
      Box box;
      for (int axis = 0; axis < 3; ++axis) {
        box.lower[axis] = node.plane(axis, node.planes[axis][0][lane]);
        box.upper[axis] = node.plane(axis, node.planes[axis][1][lane]);
      }
      for (uint32_t i = 0; i < node.count[lane]; ++i) {
        visit(node.first_item + node.offset[lane] + i, box);
      }
    }
  }
}

// Bakes, and checks what every partition must give.
class Partitioned {
 public:
  Partitioned(const std::vector<Mesh>& meshes, uint64_t region_size, uint32_t instance_count = 0) {
    const BakedPrototype prototype = bake_prototype(5, std::vector{soup(1, 3, 1)}, blobs);
    std::vector<Instance> instances;
    Random random(1);
    for (uint64_t id = 1; id <= instance_count; ++id) {
      const Vec3d position{random.uniform(0, 100), 0, random.uniform(0, 100)};
      const Transform to_world = Transform::translate(position) * Transform::scale({.02, .02, .02});
      instances.push_back(*Instance::place(id, 5, prototype.bounds, to_world));
    }
    part = bake_part(meshes, instances, {&prototype, 1}, region_size, blobs);
    for (const RegionSummary& summary : part.regions) note(summary, region_size);

    for (const Mesh& mesh : meshes) {
      for (uint32_t index = 0; index < mesh.triangles.size(); ++index) {
        const auto [a, b, c] = mesh.triangles[index];
        const Corners corners = {mesh.positions[a], mesh.positions[b], mesh.positions[c]};
        const uint64_t id = triangle_id(0, mesh.id, index);
        if (is_sliver(corners)) {
          for (const Box& piece : pieces_of_sliver(corners)) check(id, piece, random);
        } else {
          check(id, own_box(corners), random);
        }
      }
      items_ += mesh.triangles.size();
    }
    for (const Instance& instance : instances) check(instance.id, instance.bounds, random);
    items_ += instances.size();
    EXPECT_EQ(lost_points_, 0);
  }

  double copies() const {
    return static_cast<double>(holders_.size()) / static_cast<double>(items_);
  }

  size_t holders_of(uint64_t id) const { return holders_.count(id); }

  KeptBlobs blobs;
  ScenePart part;
  uint64_t bytes = 0;

 private:
  struct Holder {
    Box leaf;
    const RegionSummary* region;
  };

  // The size by which regions are cut.
  static uint64_t unpacked_bytes(const Region& region) {
    uint64_t size = region.blob().size() - region.triangle_words.size_bytes();
    std::set<std::array<uint32_t, 6>> vertices;
    bool has_uvs = false;
    for (const Triangles::Record& record : triangles_of(region)) {
      size += sizeof(RegionTriangle);
      for (int corner = 0; corner < 3; ++corner) {
        const auto [x, y, z] =
            std::bit_cast<std::array<uint32_t, 3>>(record.packed.corners()[corner]);
        const auto [u, v] = std::bit_cast<std::array<uint32_t, 2>>(record.packed.uvs(0)[corner]);
        vertices.insert({x, y, z, record.packed.normals()[corner], u, v});
        has_uvs = has_uvs || (u | v) != 0;
      }
    }
    return size + vertices.size() * (sizeof(RegionVertex) + (has_uvs ? sizeof(Vec2f) : 0));
  }

  void note(const RegionSummary& summary, uint64_t region_size) {
    EXPECT_LE(summary.bytes, region_size + region_size / 16);
    const Region region(blobs.at(summary.blob), "region");
    bytes += unpacked_bytes(region);
    EXPECT_LE(unpacked_bytes(region), region_size + region_size / 16);
    for_each_leaf_item(region.triangle_nodes, [&](uint32_t item, const Box& leaf) {
      const Triangles::Record triangle = Triangles::records(region)[item];
      holders_.insert({triangle_id(0, region.surfaces[triangle.surface].mesh, triangle.index),
                       {leaf, &summary}});
    });
    for_each_leaf_item(region.instance_nodes, [&](uint32_t item, const Box& leaf) {
      holders_.insert({region.instances[item].id, {leaf, &summary}});
    });
  }

  // Points of an item's box must lead to it, through the map and through a region's tree.
  void check(uint64_t id, const Box& box, Random& random) {
    const auto [first, last] = holders_.equal_range(id);
    for (int probe = 0; probe < 12; ++probe) {
      Vec3f point;
      for (int axis = 0; axis < 3; ++axis) {
        const float weight = probe < 8 ? static_cast<float>(probe >> axis & 1) : random.uniform();
        point[axis] =
            clamp(mix(box.lower[axis], box.upper[axis], weight), box.lower[axis], box.upper[axis]);
      }
      const auto leads_there = [&](const auto& entry) {
        return contains(entry.second.leaf, point) &&
               std::ranges::any_of(entry.second.region->boxes,
                                   [&](const Box& cover) { return contains(cover, point); });
      };
      if (std::none_of(first, last, leads_there)) ++lost_points_;
    }
  }

  std::unordered_multimap<uint64_t, Holder> holders_;
  size_t items_ = 0;
  size_t lost_points_ = 0;
};

TEST(Partition, KeepsEveryPieceAtEveryRegionSize) {
  const std::vector meshes = {terrain(1, 60), soup(2, 2000, 3), soup(3, 20, 80), quad(4, 500)};
  for (const uint64_t size : {2 * kKilobyte, 16 * kKilobyte, kSmall}) {
    const Partitioned baked(meshes, size, 1500);
    EXPECT_GT(baked.copies(), 1.01);
    EXPECT_LT(baked.copies(), 2);
  }
  EXPECT_EQ(Partitioned(meshes, ~uint64_t{0} / 2, 1500).part.regions.size(), 1);
}

TEST(Partition, DividesCoincidentTrianglesWithoutCopyingThem) {
  Mesh mesh = quad(1, 1);
  mesh.triangles.assign(1'000'000, {0, 1, 2});
  const Partitioned baked({mesh}, kSmall);
  EXPECT_EQ(baked.copies(), 1);
  EXPECT_LT(baked.part.regions.size(), 3 * baked.bytes / kSmall);
}

TEST(Partition, DoesNotMultiplyLongSlivers) {
  for (const float length : {5.0f, 20.0f, 100.0f}) {
    EXPECT_LT(Partitioned({soup(1, 40'000, length)}, 16 * kKilobyte).copies(), 1.7) << length;
  }
}

TEST(Partition, CopiesALongSliverOnlyToTheRegionsThatItPasses) {
  Mesh wire = soup(2, 1, 1);
  wire.positions = {{0, 0, 0}, {0.1f, 0, 0}, {100, 100, 100}};
  const Partitioned baked({soup(1, 20'000, 0.1f), wire}, 8 * kKilobyte);
  ASSERT_GT(baked.part.regions.size(), 200);
  EXPECT_LT(baked.holders_of(triangle_id(0, wire.id, 0)), baked.part.regions.size() / 6);
}

TEST(Partition, FindsFineDetailOnHugeGround) {
  const Partitioned baked({quad(1, 10'000), terrain(2, 200, {30, 0.1f, 30}, 2)}, kSmall);
  EXPECT_LT(baked.copies(), 1.15);
  EXPECT_LT(baked.part.regions.size(), 2 * baked.bytes / kSmall);
}

TEST(Partition, LeavesTheAirOfARoomOutOfTheMap) {
  Mesh wall = quad(3, 50);
  for (Vec3f& p : wall.positions) p = {50, p.z + 50, p.x};
  const Partitioned room({quad(1, 50), quad(2, 50, 100), wall, terrain(4, 20, {0, 1, 0}, 5)},
                         kSmall);
  for (const Box& box : room.part.regions.at(0).boxes) EXPECT_FALSE(contains(box, {0, 50, 0}));
}

TEST(Partition, EndsWhenARegionCannotHoldOneTriangle) {
  KeptBlobs blobs;
  const ScenePart part = bake_part(std::vector{terrain(1, 10)}, {}, {}, 1, blobs);
  EXPECT_THAT(part.regions.size(), ::testing::AllOf(::testing::Ge(200), ::testing::Le(600)));
}

TEST(Partition, StaysUnder48BytesATriangle) {
  const Partitioned baked({with_material(terrain(1, 300), textured(9))}, 256 * kKilobyte);
  EXPECT_LT(baked.bytes, 40 * baked.part.counts.triangles);
}

TEST(Partition, PutsNeighboursInOrderNearEachOther) {
  const Partitioned baked({terrain(1, 250)}, 16 * kKilobyte);
  const std::vector<RegionSummary>& regions = baked.part.regions;
  float distance = 0;
  for (size_t i = 1; i < regions.size(); ++i) {
    distance += length(regions[i].boxes[0].center() - regions[i - 1].boxes[0].center());
  }
  // Two places at random would be 52 apart.
  EXPECT_LT(distance / static_cast<float>(regions.size()), 13);
}

TEST(Partition, ALocalEditChangesFewRegions) {
  std::vector<Mesh> tiles;
  for (uint32_t tile = 0; tile < 100; ++tile) {
    const uint32_t row = tile / 10;
    const Vec3f corner = {static_cast<float>(tile % 10) * 10, 0, static_cast<float>(row) * 10};
    tiles.push_back(terrain(tile + 1, 30, corner, 10));
  }
  KeptBlobs blobs;
  std::set<BlobId> before;
  for (const RegionSummary& region : bake_part(tiles, {}, {}, 16 * kKilobyte, blobs).regions) {
    before.insert(region.blob);
  }
  for (size_t tile = 3; tile < tiles.size(); tile += 11) {
    std::vector<Mesh> edited = tiles;
    edited[tile] = terrain(1000, 42, tiles[tile].positions[0] + Vec3f{0, 1, 0}, 10);
    uint64_t changed = 0;
    uint64_t total = 0;
    for (const RegionSummary& region : bake_part(edited, {}, {}, 16 * kKilobyte, blobs).regions) {
      total += region.bytes;
      if (!before.contains(region.blob)) changed += region.bytes;
    }
    EXPECT_GT(changed, total / 100) << tile;
    EXPECT_LT(changed, total / 10) << tile;
  }
}

TEST(Partition, RefusesTwoMeshesWithOneId) {
  KeptBlobs blobs;
  EXPECT_THROW(bake_part(std::vector{quad(1, 1), quad(1, 2)}, {}, {}, kSmall, blobs), BadInput);
}

}  // namespace
}  // namespace ferry::testing
