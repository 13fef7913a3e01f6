#include <gmock/gmock.h>

#include "base/error.h"
#include "test_scene.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TestScene scene_of(const std::vector<Mesh>& meshes) {
  TestScene scene;
  for (const Mesh& mesh : meshes) scene.add(mesh);
  scene.calls.emplace_back([](SceneSink& sink) { sink.add_texture(plain_image(11, {})); });
  return scene;
}

TEST(ExtendedRegion, HasEachCornersSecondCoordinatesAndEachMaterialsExtras) {
  const Mesh cloth = with_extras(terrain(1, 150), 11);
  const Baked baked(scene_of({cloth, terrain(2, 150, {50, 0, 0})}),
                    {36 * kMegabyte, 64 * kKilobyte});
  std::array<int, 2> regions{};
  for (const RegionSummary& summary : baked.scene.whole.regions) {
    const Region region = baked.open(summary.blob);
    ++regions[region.is_extended() ? 1 : 0];
    for (const Triangles::Record& triangle : triangles_of(region)) {
      const RegionSurface& surface = region.surfaces[triangle.surface];
      if (surface.mesh != cloth.id) continue;
      ASSERT_TRUE(region.is_extended());
      ASSERT_EQ(region.extras[surface.material], cloth.material->extras);
      ASSERT_EQ(region.maths[region.materials[surface.material].first_binding + 1],
                cloth.material->maths.back());
      for (int corner = 0; corner < 3; ++corner)
        ASSERT_EQ(triangle.packed.uvs(1)[corner],
                  cloth.second_uvs[cloth.triangles[triangle.index][corner]]);
    }
  }
  EXPECT_GT(min(regions[0], regions[1]), 5);
}

TEST(ExtendedRegion, SplitsVerticesOnASeamOfTheSecondSet) {
  Mesh seamed = with_extras(quad(1, 1), 11);
  seamed.positions.push_back(seamed.positions[0]);
  seamed.second_uvs.push_back({7, 7});
  seamed.triangles[1][0] = 4;
  const Baked baked(scene_of({seamed}), {});
  const Region region = baked.open(baked.scene.whole.regions.at(0).blob);
  std::vector<Vec2f> at_the_seam;
  for (const Triangles::Record& triangle : triangles_of(region))
    at_the_seam.push_back(triangle.packed.uvs(1)[0]);
  EXPECT_THAT(at_the_seam, ::testing::UnorderedElementsAre(seamed.second_uvs[0], Vec2f{7, 7}));
}

TEST(ExtendedRegion, CostsNoByteWhereNoMaterialNeedsIt) {
  Mesh idle = with_material(terrain(0, 20), textured(11));
  const BlobId plain = Baked(scene_of({idle}), {}).fingerprint();
  idle.second_uvs = idle.uvs;
  Material material = textured(11);
  material.maths = {{}};
  EXPECT_EQ(Baked(scene_of({with_material(idle, material)}), {}).fingerprint(), plain);
}

TEST(ExtendedRegion, RefusesMaterialsThatCannotBeRendered) {
  const auto expect_refusal = [](const Material& material, const char* reason) {
    EXPECT_THAT([&] { Baked(scene_of({with_material(quad(1, 1), material)}), {}); },
                ThrowsMessage<BadInput>(HasSubstr(reason)));
  };
  const TextureBinding glow{.texture = 11, .target = TextureTarget::kEmission};
  expect_refusal({.bindings = {glow, glow}}, "one plain texture");
  expect_refusal({.bindings = {glow}, .maths = {{.bias = Rgb::gray(1)}}}, "one plain texture");
  expect_refusal({.bindings = {{11}, {11}}, .maths = {{}}}, "only some");
  expect_refusal({.bindings = std::vector<TextureBinding>(33, {11})}, "more than 32");
  expect_refusal({.bindings = {{.texture = 11, .uv_set = 2}}}, "bound to nothing");
  expect_refusal({.extras = {.anisotropy = kInfinity}}, "not finite");
}

}  // namespace
}  // namespace ferry::testing
