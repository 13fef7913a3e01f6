#include "render/shade/texture_targets.h"

#include <gtest/gtest.h>

namespace ferry::testing {
namespace {

using enum TextureTarget;
using enum TextureBlend;

class Stack : public ::testing::Test {
 protected:
  void apply(TextureBinding binding, Rgba texel, const TextureMath& math = {}) {
    TextureStack{0, parameters, extras, normal, mix_weight}.apply(
        binding, math, {{texel, texel, texel, texel}}, uvs);
  }

  UvPoints uvs{{0.5f, 0.5f}, {1, 0, 0}, {0, -1, 0}};
  SurfaceParameters parameters{.base_color = Rgb::gray(1), .roughness = 1};
  SurfaceExtras extras;
  Vec3f normal{0, 0, 1};
  float mix_weight = 0;
};

TEST_F(Stack, ScalesAndBiasesATexelBeforeItIsBlended) {
  apply({.target = kBaseColor}, {{0.5f, 0.25f, 1}}, {.scale = {1, 2, -1}, .bias = {0, 0.25f, 1}});
  EXPECT_EQ(parameters.base_color, (Rgb{0.5f, 0.75f, 0}));
  apply({.target = kBaseColor, .channel = 3}, {{}, 0.25f}, {.blend = kAdd, .is_gray = 1});
  EXPECT_EQ(parameters.base_color, (Rgb{0.75f, 1, 0.25f}));
  apply({.target = kSheenRoughness, .channel = 1}, {{0, 0.25f, 0}},
        {.scale = {-1, 9, 9}, .bias = {1, 9, 9}});
  EXPECT_EQ(extras.sheen_roughness, 0.375f);
}

TEST_F(Stack, MixesTwoImagesByAThird) {
  apply({.target = kBaseColor}, {{1, 0, 0}});
  apply({.target = kMixWeight, .channel = 2}, {{0, 0, 0.25f}});
  apply({.target = kBaseColor}, {{0, 0, 1}}, {.blend = kMix});
  EXPECT_EQ(parameters.base_color, (Rgb{0.75f, 0, 0.25f}));
}

TEST_F(Stack, MayBeBlackOutsideTheImage) {
  const TextureMath math{.bias = Rgb::gray(0.25f), .is_black_outside = 1};
  apply({.target = kRoughness}, {Rgb::gray(0.25f)}, math);
  EXPECT_EQ(parameters.roughness, 0.5f);
  apply({.transform = {.offset = {0.6f, 0}}, .target = kRoughness}, {Rgb::gray(0.25f)}, math);
  EXPECT_EQ(parameters.roughness, 0.125f);
}

TEST_F(Stack, CanFlipANormalMapsGreen) {
  apply({.target = kNormal}, {{0.5f, 1, 1}}, {.scale = {1, -1, 1}, .bias = {0, 1, 0}});
  EXPECT_LT(length(normal - normalize(Vec3f{0, -1, 1})), 1e-6);
}

}  // namespace
}  // namespace ferry::testing
