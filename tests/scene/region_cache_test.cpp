#include "scene/region_cache.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

// The slow reader is in a long cast, and holds whatever it finds in memory.
TEST(RegionCache, ASlowReaderKeepsLittleMoreThanItsBudgetInMemory) {
  const BakedScene scene(hostile_scene({}), Cut{4 * kKilobyte});
  const auto regions = scene.index()->regions();
  ASSERT_GT(regions.size(), 12);
  const uint64_t budget = scene.index()->geometry_bytes() / 3;
  RegionCache cache(*scene.index(), scene, budget);
  RegionCache::Reader quick(cache);
  RegionCache::Reader slow(cache);
  uint64_t held = 0;
  for (uint32_t region = 0; region < regions.size(); ++region) {
    quick.admit(region);
    if (slow.hold_if_resident(region)) held += regions[region].bytes;
  }
  EXPECT_LT(held, budget * 3 / 2);

  slow.let_go();
  quick.admit(regions.size() - 1);
  EXPECT_TRUE(slow.hold_if_resident(regions.size() - 1)) << "it caches again";
}

TEST(RegionCache, VersionsOfASceneShareTheRegionsThatTheyHaveInCommon) {
  const BakedScene scene(hostile_scene({}), Cut{4 * kKilobyte});
  const BakedScene moved(hostile_scene(Transform::translate({1, 0, 0})), Cut{4 * kKilobyte});
  const auto pool = std::make_shared<RegionPool>(kGigabyte);
  RegionCache next(*scene.index(), scene, pool);
  RegionCache other(*moved.index(), moved, pool);
  const ResidentRegion* region = nullptr;
  {
    RegionCache first(*scene.index(), scene, pool);
    region = &RegionCache::Reader(first).get(0);
    EXPECT_EQ(&RegionCache::Reader(next).get(0), region);
    EXPECT_EQ(&RegionCache::Reader(other).get(0) == region,
              content_of(*moved.index(), 0) == content_of(*scene.index(), 0));
    EXPECT_NE(&RegionCache::Reader(next).get(1), region);
  }
  EXPECT_EQ(&RegionCache::Reader(next).get(0), region) << "it outlasts the scene that read it";
}

}  // namespace
}  // namespace ferry::testing
