#include "protocol/memory_budget.h"

#include <gtest/gtest.h>

#include "shading/lights/lights.h"

namespace ferry::testing {
namespace {

TEST(MemoryBudget, CountsAllThatSkiesOfOneImageTake) {
  for (const auto& [width, height] :
       {std::pair{2U, 1U}, {1U, 3000U}, {300U, 150U}, {2000U, 1000U}}) {
    const TexelImage image{width, height, TexelFormat::kRgbe,
                           std::vector<uint32_t>(size_t{width} * height, ~0U >> 1)};
    Shot shot;
    shot.lights.assign(kMaxInfiniteLights, {.source = EnvironmentLight{.image = "sky"}});
    const Lights lights(shot.lights, {}, {}, [&](const std::string&) { return image; });
    EXPECT_LE(lights.resident_bytes(),
              MemoryBudget::frame_bytes(shot, 0, 0, image.texels.size() * 4))
        << width << " x " << height;
  }
}

TEST(MemoryBudget, CountsTheKeysAndListsThatAShotKeeps) {
  Shot shot;
  shot.lights.assign(100, {.source = PointLight{}, .motion = std::vector<LightKey>(63)});
  shot.objects.assign(1000, {.name = std::string(100, 'a')});
  EXPECT_GE(MemoryBudget::shot_bytes(shot),
            6300 * sizeof(LightKey) + 1000 * (sizeof(ObjectSetting) + 100));
  EXPECT_GT(MemoryBudget::frame_bytes(shot, 0, 0, 0), MemoryBudget::shot_bytes(shot));
}

}  // namespace
}  // namespace ferry::testing
