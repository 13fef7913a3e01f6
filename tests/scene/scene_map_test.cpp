#include "scene/scene_map.h"

#include <gtest/gtest.h>

#include <set>

#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

using Boxes = std::set<std::pair<float, Site>>;

Boxes boxes_before(const SceneMap& map, const Ray& ray, float limit) {
  Boxes boxes;
  map.for_each_box(SceneMap::kWorld, SlabRay(ray), limit, [&](Site site, float entry) {
    boxes.emplace(entry, site);
    return kInfinity;
  });
  return boxes;
}

class MapWalks : public ::testing::Test {
 protected:
  Ray next_ray(int number) {
    return aimed_ray(static_cast<Aim>(number % kAimCount),
                     triangles_[random_.below(triangles_.size())], 3, random_);
  }

  const SourceScene source_ = hostile_scene({});
  const std::vector<std::array<Vec3d, 3>> triangles_ = world_triangles(source_);
  const BakedScene scene_{source_, {1000, true}};
  const SceneMap& map_ = scene_.index()->map();
  Random random_{1};
};

TEST_F(MapWalks, NameFewSitesAndKnowTheFirst) {
  size_t total = 0;
  for (int number = 0; number < 5000; ++number) {
    const Ray ray = next_ray(number);
    const Boxes boxes = boxes_before(map_, ray, kInfinity);
    ASSERT_EQ(map_.first_site(ray), boxes.empty() ? kNoSite : boxes.begin()->second);
    std::set<Site> sites;
    for (const auto& box : boxes) sites.insert(box.second);
    total += sites.size();
    for (const Site site : sites) ASSERT_FALSE(map_.is_part(site));
  }
  EXPECT_GT(total, 5000);
  EXPECT_LT(total, 5000 * map_.region_count() / 10);
}

TEST_F(MapWalks, ALimitOnlyCutsTheEndOff) {
  size_t cut_off = 0;
  for (int number = 0; number < 5000; ++number) {
    const Ray ray = next_ray(number);
    const float limit = random_.uniform(0, 6);
    Boxes expected = boxes_before(map_, ray, kInfinity);
    cut_off += std::erase_if(expected, [&](const auto& box) { return box.first > limit; });
    ASSERT_EQ(boxes_before(map_, ray, limit), expected);
  }
  EXPECT_GT(cut_off, 5000);
}

TEST(SceneMap, BreaksTiesByNumber) {
  ScenePart row;
  for (const float x : {7.0f, 1.0f, 4.0f, -3.0f, 4.0f, -0.5f, -0.75f}) {
    row.regions.push_back({.boxes = {{{x, -1, -1}, {x + 1, 1, 1}}, {{x, 5, 5}, {x + 1, 6, 6}}}});
  }
  const SceneIndex index(encode_index({row, {}, {{}}}), "row");
  EXPECT_EQ(index.map().first_site({{0, 0, 0}, {1, 0, 0}}), 5);
  EXPECT_EQ(index.map().first_site({{3, 0, 0}, {1, 0, 0}}), 2);
  EXPECT_EQ(index.map().first_site({{9, 0, 0}, {1, 0, 0}}), kNoSite);
}

TEST(SceneMap, OfAnEmptySceneIsEmpty) {
  EXPECT_EQ(BakedScene({}, {}).index()->map().first_site({{0, 0, 0}, {1, 0, 0}}), kNoSite);
}

}  // namespace
}  // namespace ferry::testing
