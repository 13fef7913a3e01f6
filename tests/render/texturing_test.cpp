#include "render/texturing.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TEST(UvDensity, KeepsTheAreaOfAMappingThatIsStretchedALittle) {
  EXPECT_FLOAT_EQ(uv_density({3, 0, 0}, {0, 0, 3}), 3);
  EXPECT_FLOAT_EQ(uv_density({4, 0, 0}, {0, 1, 0}), 2);
}

TEST(UvDensity, FollowsTheCoordinateThatIsLeftWhenAMappingCollapses) {
  for (const float density :
       {uv_density({6, 0, 0}, {}), uv_density({}, {0, 6, 0}), uv_density({6, 0, 0}, {6, 0, 0})}) {
    EXPECT_GT(density, 1.5f);
    EXPECT_LT(density, 6);
  }
}

}  // namespace
}  // namespace ferry
