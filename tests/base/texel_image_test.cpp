#include "base/texel_image.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

double standard_srgb(double linear) {
  return linear <= 0.0031308 ? 12.92 * linear : 1.055 * std::pow(linear, 1 / 2.4) - 0.055;
}

TEST(Texel, SrgbEncodingPicksTheNearestCode) {
  constexpr int kSteps = 200'000;
  for (int i = 0; i <= kSteps; ++i) {
    const float linear = static_cast<float>(i) / kSteps;
    const double exact = standard_srgb(linear);
    ASSERT_NEAR(encode_texel(TexelFormat::kSrgb8, {{linear, 0, 0}, 0}), 255 * exact, 0.5001);
    ASSERT_NEAR(linear_to_srgb(linear), exact, 1e-6);
    ASSERT_NEAR(srgb_to_linear(static_cast<float>(exact)), linear, 1e-6);
  }
}

TEST(Texel, EveryCodeSurvivesARoundTripInEveryChannel) {
  for (const TexelFormat format : {TexelFormat::kSrgb8, TexelFormat::kLinear8}) {
    for (int channel = 0; channel < 4; ++channel) {
      for (uint32_t code = 0; code < 256; ++code) {
        const uint32_t texel = code << 8 * channel;
        ASSERT_EQ(encode_texel(format, decode_texel(format, texel)), texel);
      }
      EXPECT_FLOAT_EQ(decode_texel(format, 255U << 8 * channel)[channel], 1);
    }
    EXPECT_EQ(encode_texel(format, {{-1, std::nanf(""), kInfinity}, 2}), 0xffff0000);
  }
}

TEST(Texel, WideFormatsKeepBrightAndNegativeValues) {
  const Rgb sun = {64'000, 32'000, 1024};
  const TexelImage sky = {1, 2, TexelFormat::kRgbe, {0, encode_texel(TexelFormat::kRgbe, {sun})}};
  EXPECT_EQ(sky.at(0, 0).color, Rgb{});
  EXPECT_EQ(sky.at(0, 1).color, sun);
  const uint32_t height = encode_texel(TexelFormat::kFloat, {{-0.1f, 5, 5}});
  EXPECT_EQ(decode_texel(TexelFormat::kFloat, height).color, Rgb::gray(-0.1f));
}

}  // namespace
}  // namespace ferry
