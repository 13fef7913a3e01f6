#include "shading/bsdf.h"

#include "support/chi_square.h"

namespace ferry {
namespace {

TEST(Bsdf, WithNoLayersIsExactlyLambert) {
  const Rgb color = {0.2f, 0.5f, 0.9f};
  const Bsdf bsdf({.base_color = color}, {0.6f, 0, 0.8f}, true);
  EXPECT_EQ(bsdf.evaluate({0, 0.8f, 0.6f}).value, color * (0.6f * kInversePi));
  EXPECT_TRUE(is_black(bsdf.evaluate({0, 0.8f, -0.6f}).value));
  EXPECT_NEAR(bsdf.sample({0.3f, 0.6f}, 0.5f)->weight.g, color.g, 1e-6);
}

}  // namespace
}  // namespace ferry
