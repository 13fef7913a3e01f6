#include "render/shade/texturing.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

float density_of(Vec3f u, Vec3f v) { return uv_density(widen(u), widen(v))[0]; }

TEST(UvDensity, KeepsTheAreaOfAMappingThatIsStretchedALittle) {
  EXPECT_FLOAT_EQ(density_of({3, 0, 0}, {0, 0, 3}), 3);
  EXPECT_FLOAT_EQ(density_of({4, 0, 0}, {0, 1, 0}), 2);
}

TEST(UvDensity, FollowsTheCoordinateThatIsLeftWhenAMappingCollapses) {
  for (const float density :
       {density_of({6, 0, 0}, {}), density_of({}, {0, 6, 0}), density_of({6, 0, 0}, {6, 0, 0})}) {
    EXPECT_GT(density, 1.5f);
    EXPECT_LT(density, 6);
  }
}

}  // namespace
}  // namespace ferry
