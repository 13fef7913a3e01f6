#include "render/image/tone_map.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TEST(ToneMap, HoldsBlackAndMiddleGray) {
  EXPECT_EQ(tone_map({}), Rgb{});
  for (int i = 0; i < 3; ++i) EXPECT_NEAR(tone_map(Rgb::gray(0.18f))[i], 0.18f, 1e-5f);
}

TEST(ToneMap, MoreLightIsBrighterUntilEveryColourIsWhite) {
  for (const Rgb color : {Rgb::gray(1), Rgb{1, 0, 0}, Rgb{0, 0, 1}, Rgb{1, 0.4f, 0.05f}}) {
    float last = 0;
    for (float exposure = 0x1p-8f; exposure < 0x1p8f; exposure *= 2) {
      const float shown = luminance(tone_map(color * exposure));
      EXPECT_GT(shown, last) << exposure;
      last = shown;
    }
    for (int i = 0; i < 3; ++i) EXPECT_NEAR(tone_map(color * 1e4f)[i], 1, 1e-3f);
  }
}

TEST(ToneMap, APureColourThatIsNotBrightStaysPure) {
  const Rgb shown = tone_map({0.2f, 0, 0});
  EXPECT_NEAR(shown.r, 0.2f, 0.02f);
  EXPECT_EQ(shown.g + shown.b, 0);
}

TEST(ToneMap, TakesAnyValue) {
  EXPECT_EQ(tone_map({-1, std::nanf(""), -kInfinity}), Rgb{});
  EXPECT_NEAR(tone_map({kInfinity, 0, 0}).b, 1, 1e-3f);
}

}  // namespace
}  // namespace ferry
