#include "render/cast/cut_outs.h"

#include <gtest/gtest.h>

#include "support/casting_machine.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

TEST(CutOuts, FindTheSameUvsTogetherAsAlone) {
  const BakedScene scene(hostile_scene({}), {});
  CastingMachine machine(scene);
  Random random(1);
  const TextureBinding cut_out;
  std::vector<TriangleRay> rays(101);
  for (TriangleRay& ray : rays) {
    ray.aim(ray_from(random_direction(random) * 9.0, to_float(random_direction(random)),
                     random.chance(0.5f)));
  }
  std::vector<MaskedHit> hits;
  std::vector<Vec2f> expected;
  for (Site site = 0; site < machine.map.region_count(); ++site) {
    const Region& region = machine.region(site).geometry();
    for (uint32_t number = 0; number < region.triangle_words.size(); ++number) {
      if (!Triangles::holds(region, number)) continue;
      const Triangles::Record triangle = Triangles::records(region)[number];
      if (triangle.packed.see_through(1) == 0) continue;
      for (const TriangleRay& ray : rays) {
        hits.push_back({&ray, &region.triangle_words[number], &cut_out});
        expected.push_back(Triangles::uv(region, triangle, ray.ray, 0, {}));
      }
    }
  }
  ASSERT_GT(std::ranges::count_if(expected, [](Vec2f uv) { return uv != Vec2f{}; }), 100);
  find_uvs(hits);
  for (size_t i = 0; i < hits.size(); ++i) ASSERT_EQ(hits[i].uv, expected[i]) << i;
}

}  // namespace
}  // namespace ferry::testing
