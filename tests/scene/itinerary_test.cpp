#include "scene/itinerary.h"

#include <gtest/gtest.h>

#include <set>

#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

class Itineraries : public ::testing::Test {
 protected:
  TriangleRay next_ray(int number) {
    return TriangleRay(aimed_ray(static_cast<Aim>(number % kAimCount),
                                 triangles_[random_.below(triangles_.size())], 3, random_));
  }

  std::vector<Site> sites_before(const TriangleRay& ray, float limit) {
    std::vector<Site> sites;
    reused_.start(map_, ray);
    for (Site site; (site = reused_.next(limit)) != kNoSite;) sites.push_back(site);
    return sites;
  }

  const SourceScene source_ = hostile_scene({});
  const std::vector<std::array<Vec3d, 3>> triangles_ = world_triangles(source_);
  const BakedScene scene_{source_, {1000, true}};
  const SceneMap& map_ = scene_.index()->map();
  Random random_{1};
  Itinerary reused_;
};

TEST_F(Itineraries, NameEachSiteOnceAndFewOfThem) {
  size_t total = 0;
  for (int number = 0; number < 5000; ++number) {
    const std::vector<Site> sites = sites_before(next_ray(number), kInfinity);
    ASSERT_EQ(std::set(sites.begin(), sites.end()).size(), sites.size());
    total += sites.size();
    for (const Site site : sites) ASSERT_FALSE(map_.is_part(site));
  }
  EXPECT_GT(total, 5000);
  EXPECT_LT(total, 5000 * map_.region_count() / 10);
}

TEST_F(Itineraries, ALimitOnlyCutsTheEndOff) {
  size_t cut_off = 0;
  for (int number = 0; number < 5000; ++number) {
    const TriangleRay ray = next_ray(number);
    const std::vector<Site> all = sites_before(ray, kInfinity);
    const std::vector<Site> some = sites_before(ray, random_.uniform(0, 6));
    ASSERT_LE(some.size(), all.size());
    ASSERT_TRUE(std::equal(some.begin(), some.end(), all.begin()));
    cut_off += all.size() - some.size();
  }
  EXPECT_GT(cut_off, 5000);
}

// As on a farm: at every site, another machine starts afresh from the ray, its best distance so
// far, and the site that it was sent to.
TEST_F(Itineraries, CanBeTakenUpAtAnySiteWhileTheLimitFalls) {
  for (int number = 0; number < 2000; ++number) {
    const TriangleRay ray = next_ray(number);
    float limit = kInfinity;
    Itinerary unbroken;
    unbroken.start(map_, ray);
    for (Site site = unbroken.next(limit); site != kNoSite;) {
      reused_.start(map_, ray);
      Site reached = kNoSite;
      do {
        reached = reused_.next(limit);
      } while (reached != site && reached != kNoSite);
      ASSERT_EQ(reached, site);

      if (random_.chance(0.2f)) limit = min(limit, random_.uniform(0, 20));
      site = unbroken.next(limit);
      ASSERT_EQ(reused_.next(limit), site);
    }
  }
}

TEST_F(Itineraries, SkipToAnySiteWithoutMeetingAllThatCameBefore) {
  size_t passed = 0;
  size_t met_again = 0;
  for (int number = 0; number < 2000; ++number) {
    const TriangleRay ray = next_ray(number);
    const float limit = random_.chance(0.5f) ? kInfinity : random_.uniform(0, 20);
    std::vector<std::pair<float, Site>> all;
    reused_.start(map_, ray);
    for (Site site; (site = reused_.next(limit)) != kNoSite;)
      all.emplace_back(reused_.entry(), site);

    for (const auto& [distance, ignored] : all) {
      auto expected = std::ranges::lower_bound(all, std::pair(distance, Site{0}));
      reused_.start(map_, ray);
      reused_.skip_to(distance, limit);
      passed += expected - all.begin();
      met_again += reused_.sites_met();
      for (; expected != all.end(); ++expected) {
        ASSERT_EQ(reused_.next(limit), expected->second);
        ASSERT_EQ(reused_.entry(), expected->first);
      }
      ASSERT_EQ(reused_.next(limit), kNoSite);
    }
  }
  EXPECT_LT(met_again, passed / 4 * 3) << passed;
}

TEST(Itinerary, GoesFrontToBackAndBreaksTiesByNumber) {
  ScenePart row;
  for (const float x : {7.0f, 1.0f, 4.0f, -3.0f, 4.0f, -0.5f, -0.75f}) {
    row.regions.push_back({.boxes = {{{x, -1, -1}, {x + 1, 1, 1}}, {{x, 5, 5}, {x + 1, 6, 6}}}});
  }
  const SceneIndex index(encode_index({row, {}, {{}}}), "row");
  const TriangleRay ray(Ray{{0, 0, 0}, {1, 0, 0}});
  Itinerary itinerary;
  itinerary.start(index.map(), ray);
  for (const Site site : {5U, 6U, 1U, 2U, 4U, 0U, kNoSite})
    EXPECT_EQ(itinerary.next(kInfinity), site);
}

TEST(Itinerary, OrdersThousandsOfSitesThatAllHoldTheOrigin) {
  constexpr Site kSites = 40'000;
  ScenePart heap;
  heap.regions.assign(kSites, {.boxes = {{{-1, -1, -1}, {1, 1, 1}}}});
  const SceneIndex index(encode_index({heap, {}, {{}}}), "heap");
  const TriangleRay ray(Ray{{0, 0, 0}, {1, 0, 0}});
  Itinerary itinerary;
  itinerary.start(index.map(), ray);
  for (Site site = 0; site < kSites; ++site) ASSERT_EQ(itinerary.next(kInfinity), site);
  EXPECT_EQ(itinerary.next(kInfinity), kNoSite);
}

TEST(Itinerary, OfAnEmptySceneIsEmpty) {
  const BakedScene empty({}, {});
  const TriangleRay ray(Ray{{0, 0, 0}, {1, 0, 0}});
  Itinerary itinerary;
  itinerary.start(empty.index()->map(), ray);
  EXPECT_EQ(itinerary.next(kInfinity), kNoSite);
}

}  // namespace
}  // namespace ferry::testing
