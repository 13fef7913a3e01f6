#include "shading/lights/light_controls.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

std::vector<Rgb> every_mix_of(std::initializer_list<float> levels) {
  std::vector<Rgb> colors;
  for (const float red : levels) {
    for (const float green : levels) {
      for (const float blue : levels) colors.push_back({red, green, blue});
    }
  }
  return colors;
}

void expect_fit_to_sample(Rgb light) {
  const Rgb traced = acescg_from_rec709(light);
  ASSERT_TRUE(is_finite(light) && is_finite(traced));
  ASSERT_GE(min(min(traced.r, traced.g), traced.b), 0);
  ASSERT_TRUE(light == Rgb{} || average(light) >= 0);
}

TEST(ScaledLight, IsNeverNegativeInTheShotsSpace) {
  for (const Rgb stated : every_mix_of({-1e24f, -1, -1e-30f, 0, 1e-30f, 0.3f, 1, 1e24f})) {
    for (const Rgb factor : every_mix_of({0, 1e-20f, 0.5f, 1, 1e34f})) {
      const Rgb wide = scaled_light(stated, factor, ColorSpace::kAcescg);
      ASSERT_NO_FATAL_FAILURE(expect_fit_to_sample(wide));
      // A lamp scales it again, by its profile and its size.
      for (const float again : {1e-6f, 1e12f, 1e24f})
        ASSERT_NO_FATAL_FAILURE(expect_fit_to_sample(scaled_light(wide, Rgb::gray(again))));

      const Rgb clipped{max(stated.r, 0.0f), max(stated.g, 0.0f), max(stated.b, 0.0f)};
      ASSERT_EQ(scaled_light(stated, factor, ColorSpace::kRec709), scaled_light(clipped, factor));
    }
  }
}

}  // namespace
}  // namespace ferry
