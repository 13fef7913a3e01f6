#include "scene/alpha_mask.h"

#include <gtest/gtest.h>

#include "base/sampling/random.h"

namespace ferry::testing {
namespace {

TEST(AlphaMask, KeepsEveryTexelOfALargeImage) {
  constexpr uint32_t kWidth = 4099;
  constexpr uint32_t kHeight = 70;
  Random random(1);
  Bytes texels;
  for (uint32_t i = 0; i < kWidth * kHeight; ++i) {
    const auto soft = static_cast<uint8_t>(random.uniform() * 255);
    const uint8_t hard = soft < 128 ? 0 : 255;
    texels.push_back(std::array<uint8_t, 3>{soft, hard, 77}[i % kWidth / 100 % 3]);
  }
  const AlphaMask mask(AlphaMask::encode(kWidth, kHeight, texels), "a mask");
  for (uint32_t y = 0; y < kHeight; ++y) {
    for (uint32_t x = 0; x < kWidth; ++x) {
      const Vec2f middle{to_float((x + 0.5) / kWidth), to_float((y + 0.5) / kHeight)};
      ASSERT_EQ(mask.coverage(middle, Wrap::kClamp, Wrap::kClamp),
                static_cast<float>(texels[y * kWidth + x]) / 255);
    }
  }
}

TEST(AlphaMask, TakesLittleMoreThanABitForEachTexelThatIsCutHard) {
  Bytes stripes(size_t{2048} * 2048);
  for (size_t i = 0; i < stripes.size(); i += 2) stripes[i] = 255;
  EXPECT_LT(AlphaMask::encode(2048, 2048, stripes).size(), stripes.size() / 6);
}

}  // namespace
}  // namespace ferry::testing
