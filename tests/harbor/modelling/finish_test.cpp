#include "harbor/modelling/finish.h"

#include <gtest/gtest.h>

namespace ferry::harbor {
namespace {

// Neighbouring parts map the hillside by the same coordinates, so any difference is a seam.
TEST(Finish, TheHillsidesOfTwoPartsMeetWithoutASeamAndYetShareNoBlob) {
  constexpr uint32_t kSide = 256;
  const TexelImage left = paint_texture({11, Finish::kScrub}, kSide);
  const TexelImage right = paint_texture({12, Finish::kScrub}, kSide);
  float widest_gap = 0;
  for (uint32_t y = 0; y < kSide; ++y) {
    for (uint32_t x = 0; x < kSide; ++x) {
      for (int channel = 0; channel < 4; ++channel)
        widest_gap = max(widest_gap, std::abs(left.at(x, y)[channel] - right.at(x, y)[channel]));
    }
  }
  EXPECT_LT(widest_gap, 0.03f);
  EXPECT_NE(left.texels, right.texels);
}

}  // namespace
}  // namespace ferry::harbor
