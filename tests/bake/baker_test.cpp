#include <gmock/gmock.h>

#include <set>

#include "bake/bake_task.h"
#include "bake/part_baker.h"
#include "base/error.h"
#include "base/math/packing.h"
#include "test_scene.h"

namespace ferry::testing {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr BakeOptions kSmallRegions{.region_size = 64 * kKilobyte};
constexpr float kNan = std::numeric_limits<float>::quiet_NaN();

Vec3f facing(const Corners& p) { return normalize(cross(p[1] - p[0], p[2] - p[0])); }

void expect_refusal(const TestScene& scene, const char* place, const char* reason,
                    const BakeOptions& options = {}) {
  EXPECT_THAT([&] { Baked(scene, options); },
              ThrowsMessage<BadInput>(AllOf(HasSubstr(place), HasSubstr(reason))));
}

TEST(Baker, CutsOnDiskAsItDoesInMemory) {
  std::vector meshes = {terrain(1, 180),    terrain(2, 180, {0, 3, 0}),
                        soup(3, 60'000, 2), soup(4, 20'000, 60),
                        quad(5, 10'000),    quad(6, 1, 50)};
  meshes.back().triangles.assign(60'000, {0, 1, 2});
  TestScene scene;
  for (const Mesh& mesh : meshes) scene.add(mesh);
  for (const uint64_t size : {8 * kKilobyte, 300 * kKilobyte}) {
    KeptBlobs blobs;
    EXPECT_EQ(blobs_of(Baked(scene, {36 * kMegabyte, size}).scene.whole),
              blobs_of(bake_part(meshes, {}, {}, size, blobs)));
  }
}

TEST(Baker, IsTheSameForAnyMemoryThreadsAndOrder) {
  TestScene scene;
  for (uint64_t id = 1; id <= 8; ++id) {
    scene.add(
        with_material(terrain(id, 130, {0, static_cast<float>(id), 0}), textured(id % 3 + 1)));
    scene.calls.emplace_back(
        [=](SceneSink& sink) { sink.add_texture(plain_image(id % 3 + 1, {Rgb::gray(0.5f)})); });
  }
  for (uint64_t id = 100; id < 3000; ++id) scene.add(soup(id, 2, 1), {}, id % 2 == 0 ? 0 : 50);
  scene.add(with_material(soup(20, 500, 1), glowing(2)));
  scene.add(with_material(quad(1, 0.1f), glowing(3)), {}, 51);
  scene.add(terrain(1, 150), {}, 52);
  scene.scatter(50, 1, 100);
  scene.scatter(51, 1000, 30'000);
  scene.scatter(52, 500, 3);

  const BlobId expected = Baked(scene, {kGigabyte, 32 * kKilobyte}, 1).fingerprint();
  std::ranges::reverse(scene.calls);
  EXPECT_EQ(Baked(scene, {48 * kMegabyte, 32 * kKilobyte}, 7).fingerprint(), expected);
}

TEST(Baker, DoesNotCareHowAMeshIsSent) {
  const Mesh mesh = terrain(1, 100);
  TestScene whole;
  whole.add(mesh);
  TestScene runs;
  for (uint32_t first = 0; first < mesh.triangles.size(); first += 5000) {
    Mesh run = mesh;
    run.first_index = first;
    run.triangles.assign(mesh.triangles.begin() + first, mesh.triangles.begin() + first + 5000);
    runs.add(run);
  }
  EXPECT_EQ(Baked(runs, kSmallRegions).fingerprint(), Baked(whole, kSmallRegions).fingerprint());
}

TEST(Baker, BakesNothingToNothing) {
  TestScene scene;
  scene.place(1, 7, {});
  scene.add(quad(1, 1), {}, 8);
  scene.place(2, 8, Transform::scale({0, 0, 0}));
  scene.add(quad(1, 1), Transform::scale({0, 0, 0}));
  const Baked baked(scene, {});
  EXPECT_EQ(baked.fingerprint(), BlobId::of(encode_part({})));
}

TEST(Baker, KeepsTheDetailOfAFarScene) {
  TestScene near;
  near.add(terrain(1, 20, {}, 0.2f));
  EXPECT_EQ(Baked(near, {}).scene.origin, Vec3d{});

  const Vec3d offset{500'000.3, 0, -300'000.7};
  TestScene far;
  far.add(quad(1, 0.01f), Transform::translate(offset));
  far.add(quad(1, 1), {}, 5);
  far.place(1, 5, Transform::translate(offset));
  const Baked baked(far, {});
  const Region region = baked.open(baked.scene.whole.regions.at(0).blob);
  for (const Vec3f corner : triangles_of(region).at(0).packed.corners()) {
    EXPECT_NEAR(std::abs(corner.x + baked.scene.origin.x - offset.x), 0.01, 1e-6);
  }
  EXPECT_NEAR(region.instances[0].pose.position.z + baked.scene.origin.z, offset.z, 1e-6);
}

TEST(Baker, KeepsTheDetailOfAFarSceneThatHasAStrayNearZero) {
  const Vec3d offset{500'000.3, 0, -4'000'000.7};
  TestScene scene;
  scene.add(terrain(1, 20, {}, 0.2f),
            Transform::translate(offset) * Transform::scale({0.1, 0.1, 0.1}));
  const uint64_t triangles = Baked(scene, {}).scene.whole.counts.triangles;
  scene.add(quad(2, 1));
  const Baked strayed(scene, {});
  EXPECT_EQ(strayed.scene.whole.counts.triangles, triangles + 2);
  EXPECT_LT(length(strayed.scene.origin - offset), 10);

  // What is near zero keeps its own detail if there is much of it.
  scene.add(terrain(3, 4, {}, 0.2f));
  EXPECT_EQ(Baked(scene, {}).scene.origin, Vec3d{});
}

TEST(Baker, MakesASceneWideOnlyIfFloatsWouldSpoilIt) {
  const auto is_wide = [](const Mesh& mesh, double distance) {
    TestScene scene;
    scene.add(terrain(1, 100, {}, 0.2f));
    scene.add(mesh, Transform::translate({distance, 0, 0}));
    return Baked(scene, {}).scene.grid.is_wide();
  };
  EXPECT_FALSE(is_wide(quad(2, 1), 50'000));
  EXPECT_TRUE(is_wide(quad(2, 1), 500'000));

  // A few fine triangles in a coarse mesh count, unless they are slivers even where it was made.
  const auto with_specks = [](float size) {
    Mesh mesh{.id = 2};
    for (uint32_t i = 0; i < 1000; ++i) {
      const float side = i < 20 ? size : 500;
      const float y = static_cast<float>(i);
      mesh.positions.insert(mesh.positions.end(), {{0, y, 0}, {side, y, 0}, {0, y, side}});
      mesh.triangles.push_back({3 * i, 3 * i + 1, 3 * i + 2});
    }
    return mesh;
  };
  EXPECT_TRUE(is_wide(with_specks(0.1f), 4e6));
  EXPECT_FALSE(is_wide(with_specks(1e-6f), 4e6));
}

TEST(Baker, KeepsTheDetailOfManyInstancedTrianglesNearZeroToo) {
  const Transform far = Transform::translate({500'000.3, 0, -4'000'000.7});
  TestScene scene;
  scene.add(terrain(1, 20, {}, 0.2f), far * Transform::scale({0.1, 0.1, 0.1}));
  scene.add(terrain(2, 8, {}, 0.2f), {}, 5);
  scene.place(1, 5, {});
  EXPECT_EQ(Baked(scene, {}).scene.origin, Vec3d{});

  // The first instance has strayed from the others.
  scene.place(2, 5, far);
  EXPECT_NE(Baked(scene, {}).scene.origin, Vec3d{});
}

TEST(Baker, AMirrorKeepsTheOutsideOutside) {
  Mesh mesh = with_material(quad(1, 1), glowing(1));
  mesh.normals.assign(4, {3, 3, 0});
  TestScene scene;
  scene.add(mesh, Transform::scale({-2, 1, 1}));
  scene.add(mesh, {}, 5);
  scene.place(77, 5, Transform::translate({0, 4, 0}) * Transform::scale({-2, 1, 1}));
  const Baked baked(scene, {});

  const Region region = baked.open(baked.scene.whole.regions.at(0).blob);
  const PackedTriangle first = triangles_of(region).at(0).packed;
  EXPECT_EQ(facing(first.corners()), (Vec3f{0, 1, 0}));
  EXPECT_LT(length(Octahedral<16>::decode(first.normals()[0]) - normalize(Vec3f{-1, 2, 0})), 1e-4f);
  std::map<TriangleId, float> heights;
  for (const EmissiveTriangle& light : baked.scene.whole.lights) {
    EXPECT_EQ(facing(light.corners), (Vec3f{0, 1, 0}));
    heights[light.id] = light.corners[0].y;
  }
  EXPECT_EQ(heights, (std::map<TriangleId, float>{{triangle_id(0, 1, 0), 0},
                                                  {triangle_id(0, 1, 1), 0},
                                                  {triangle_id(77, 1, 0), 4},
                                                  {triangle_id(77, 1, 1), 4}}));
}

TEST(Baker, WeldsAcrossMeshesAndKeepsOnlyWhatIsUsed) {
  Mesh first = quad(1, 1);
  first.uvs = {{0, 0}, {0, 1}, {1, 1}, {1, 0}};
  first.normals = {{kNan, 0, 0}, {0, 1, 0}, {}, {0, 1, 0}};
  first.triangles.push_back({1, 1, 2});
  TestScene scene;
  scene.add(first);
  scene.add(quad(2, 1));
  const Baked baked(scene, {});
  const Region region = baked.open(baked.scene.whole.regions.at(0).blob);
  ASSERT_EQ(triangles_of(region).size(), 4);
  const auto& cluster = *reinterpret_cast<const ClusterHeader*>(&region.triangle_words[4]);
  EXPECT_EQ(cluster.vertices, 4);
  EXPECT_LE(cluster.columns, static_cast<int>(Attribute::kU));
  EXPECT_EQ(region.surfaces.size(), 2);
  EXPECT_EQ(region.materials.size(), 1);
}

TEST(Baker, ListsImagesAlsoThroughPrototypes) {
  Material leaf = textured(11);
  leaf.parameters.emission = Rgb::gray(1);
  leaf.bindings.insert(leaf.bindings.begin(), {.texture = 12, .target = TextureTarget::kAlpha});
  Material screen = textured(13, TextureTarget::kEmission);
  screen.parameters.emission = Rgb::gray(1);
  TestScene scene;
  scene.add(with_material(terrain(1, 1), leaf), {}, 5);
  scene.place(1, 5, {});
  scene.add(with_material(terrain(1, 1), screen));
  scene.calls.emplace_back([](SceneSink& sink) {
    sink.add_texture(plain_image(11, {Rgb::gray(1)}));
    sink.add_mask(plain_image(12, {{}, 0.5f}));
    sink.add_texture(plain_image(13, {Rgb::gray(0.2f)}));
  });
  const Baked baked(scene, {});
  const ScenePart& whole = baked.scene.whole;
  EXPECT_THAT(whole.regions.at(0).assets, ElementsAre(5, 11, 12, 13));

  const Region prototype = baked.open(std::ranges::find(whole.assets, 5, &Asset::key)->blob);
  EXPECT_EQ(prototype.bindings[prototype.surfaces[0].cut_out].texture, 12);
  EXPECT_EQ(prototype.materials[0].binding_count, 1);
  EXPECT_EQ(prototype.bindings[prototype.materials[0].first_binding].texture, 11);

  EXPECT_EQ(whole.counts.emissive_triangles, 4);
  ASSERT_EQ(whole.lights.size(), 2);
  EXPECT_NEAR(whole.lights[0].mean_texture, 0.2f, 0.01f);
}

TEST(Baker, PlacesAnInstanceAlikeWhetherOrNotItsPrototypeIsCut) {
  TestScene scene;
  scene.add(terrain(1, 100), {}, 5);
  scene.place(1, 5, Transform::rotate(30, {1, 2, 3}));
  const Baked cut(scene, kSmallRegions);
  const Baked whole(scene, {.region_size = kGigabyte});
  const std::vector<RegionSummary>& regions = cut.scene.whole.regions;
  EXPECT_GT(regions.size(), 5);
  for (const RegionSummary& part : std::span(regions).subspan(1)) EXPECT_EQ(part.prototype, 5);
  EXPECT_EQ(cut.open(regions[0].blob).cut_instances[0].bounds,
            whole.open(whole.scene.whole.regions.at(0).blob).instances[0].bounds);
}

TEST(Baker, KeepsAForestOutOfTheMapAndTheLightTableFull) {
  TestScene scene;
  scene.add(with_material(terrain(1, 100, {}, 0.1f), glowing(1)), {}, 5);
  scene.scatter(5, 1, 300'000);
  scene.add(with_material(terrain(1, 10, {}, 1), glowing(1000)), {}, 6);
  scene.place(1'000'000, 6, Transform::translate({0, 50, 0}));
  const Baked baked(scene, {128 * kMegabyte, 64 * kKilobyte});
  const ScenePart& whole = baked.scene.whole;
  EXPECT_LT(whole.regions.size(), 1500);
  EXPECT_EQ(whole.counts.emissive_triangles, 300'000 * uint64_t{20'000} + 200);
  EXPECT_EQ(whole.lights.size(), kMaxTableLights);
  EXPECT_EQ(std::ranges::count(whole.lights, Rgb::gray(1000), &EmissiveTriangle::emission), 200);
}

// A prototype with one instance is never repeated, so all of these stay whole.
TEST(Baker, LimitsARegionsCompanions) {
  TestScene scene;
  for (AssetKey key = 1; key <= 1000; ++key) {
    scene.add(terrain(1, 10, {}, 0.1f), {}, key);
    scene.scatter(key, 100 * key, 1);
  }
  const Baked baked(scene, kSmallRegions);
  const ScenePart& whole = baked.scene.whole;
  ASSERT_EQ(whole.assets.size(), 1000);
  for (const RegionSummary& region : whole.regions) {
    EXPECT_LE(region.assets.size() * whole.assets[0].bytes, 16 * kSmallRegions.region_size);
  }
  EXPECT_LT(whole.regions.size(), 200);
}

TEST(Baker, NamesThePlaceOfABadMesh) {
  const auto expect_bad = [](const char* reason, auto spoil) {
    Mesh mesh = terrain(1, 2);
    spoil(mesh);
    TestScene scene;
    scene.add(mesh);
    expect_refusal(scene, "scene.pbrt:7", reason);
  };
  expect_bad("out of range", [](Mesh& mesh) { mesh.triangles[3][1] = 9; });
  expect_bad("not finite", [](Mesh& mesh) { mesh.positions[2].y = kNan; });
  expect_bad("beyond", [](Mesh& mesh) { mesh.positions[2].y = -2e12f; });
  expect_bad("8 normals", [](Mesh& mesh) { mesh.normals.pop_back(); });
  expect_bad("does not have", [](Mesh& mesh) { mesh = with_material(mesh, textured(3)); });
  expect_bad("not finite", [](Mesh& mesh) { mesh = with_material(mesh, glowing(kInfinity)); });
  expect_bad("texture coordinate", [](Mesh& mesh) {
    mesh = with_material(mesh, textured(3));
    mesh.uvs[0].x = kNan;
  });
}

TEST(Baker, NamesThePlaceOfABadInstance) {
  const auto expect_bad = [](const char* reason, const Transform& to_world) {
    TestScene scene;
    scene.add(quad(1, 1e6f), {}, 5);
    scene.place(1, 5, to_world);
    expect_refusal(scene, "scene.pbrt:9", reason);
  };
  expect_bad("singular", Transform::scale({1, 0, 1}));
  expect_bad("not finite", Transform::translate({0, kNan, 0}));
  expect_bad("beyond", Transform::scale({1e7, 1, 1}));
}

TEST(Baker, RefusesRepeatedIdsOnDiskToo) {
  TestScene scene;
  for (int copy = 0; copy < 50'000; ++copy) scene.add(quad(1, 1, static_cast<float>(copy)));
  expect_refusal(scene, "one id", "two meshes", kSmallRegions);
}

// A million triangles would not fit in this memory.
TEST(Baker, TakesCopiesForOneThing) {
  const auto bake_copies = [](int of_the_lamp, int of_the_land) {
    TestScene scene;
    scene.add(quad(0, 1), {}, 5);
    scene.add(terrain(0, 100), {}, 6);
    Mesh lamp = with_material(quad(0, 1), glowing(1));
    for (int copy = 1; copy < of_the_lamp; ++copy) lamp.triangles.push_back(lamp.triangles[0]);
    for (int copy = 0; copy < of_the_land; ++copy) {
      scene.add(lamp);
      scene.add(terrain(0, 90));
      for (const AssetKey key : {5, 6}) scene.place(instance_id(key, {}), key, {});
    }
    ScenePart whole = Baked(scene, {36 * kMegabyte, 64 * kKilobyte}).scene.whole;
    whole.counts = {};
    return BlobId::of(encode_part(whole));
  };
  EXPECT_EQ(bake_copies(30'000, 30), bake_copies(1, 1));
}

TEST(Baker, RenamesNoTriangleWhenOthersLeaveItsMesh) {
  Mesh land = terrain(0, 150);
  const auto regions_of = [](const Mesh& mesh) {
    TestScene scene;
    scene.add(mesh);
    const std::vector<BlobId> ids = blobs_of(Baked(scene, {kGigabyte, 8 * kKilobyte}).scene.whole);
    return std::set(ids.begin(), ids.end());
  };
  const std::set<BlobId> before = regions_of(land);
  land.triangles.erase(land.triangles.begin(), land.triangles.begin() + 10);
  std::ranges::reverse(land.triangles);
  const auto is_new = [&](const BlobId& id) { return !before.contains(id); };
  EXPECT_THAT(std::ranges::count_if(regions_of(land), is_new),
              AllOf(::testing::Gt(0), ::testing::Lt(before.size() / 20)));
}

TEST(Baker, RefusesTooManyMaterialsAsTheyComeAndNotAfterTheLast) {
  constexpr int kMeshes = 200'000;
  int taken = 0;
  TestScene crowd;
  crowd.calls.emplace_back([&](SceneSink& sink) {
    for (; taken < kMeshes; ++taken) {
      sink.add_mesh({.positions = {{0, 0, 0}, {1, 0, 0}, {0, 1, 0}},
                     .triangles = {{0, 1, 2}},
                     .object = std::to_string(taken)},
                    {}, 0, "crowd");
    }
  });
  expect_refusal(crowd, "materials", "--memory", {.memory = 36 * kMegabyte});
  EXPECT_LT(taken * kRecordMemory, 36 * kMegabyte);
}

TEST(Baker, GivesTheFiguresWhenMemoryIsShort) {
  TestScene picture;
  picture.calls.emplace_back([](SceneSink& sink) { sink.add_texture(plain_image(1, {}, 4096)); });
  expect_refusal(picture, "plain.png", "176", {.memory = 64 * kMegabyte});

  TestScene land;
  land.add(terrain(1, 180));
  expect_refusal(land, "--region-size", "--memory 36", {36 * kMegabyte, kGigabyte});
  expect_refusal(land, "the index", "--memory 36", {36 * kMegabyte, 256});
  expect_refusal(land, "--memory", "at least", {.memory = kMegabyte});
}

}  // namespace
}  // namespace ferry::testing
