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

}  // namespace
}  // namespace ferry::testing
