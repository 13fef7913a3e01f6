#include "render/shade/path_starts.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "shading/shot/shot_json.h"
#include "support/baked_scene.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

// A path that is forwarded unborn is started again by itself.
TEST(PathStarts, HaveTheSameBitsTogetherAsAlone) {
  const BakedScene scene(hostile_scene({}), {2 * kKilobyte, true});
  const Shot plain{.camera = {.position = {3, 6, 14}, .look_at = {}}, .width = 32, .height = 32};
  for (const char* changes :
       {"{}", R"({"overscan": [5, 3], "filter": {"shape": "triangle", "radius": 2}})",
        R"({"camera": {"lens_radius": 0.2, "focus_distance": 9, "near_clip": 2}})",
        R"({"camera": {"orthographic_height": 7}})",
        R"({"camera": {"motion": {"position": [1, 0, 0]}}})"}) {
    const Frame frame(scene.index(), parse_shot(changes, "the changes", plain), nullptr);
    const auto key_at = [](uint32_t i) {
      return RayKey{{static_cast<uint16_t>(i % 31), static_cast<uint16_t>(i % 29)},
                    static_cast<uint16_t>(i * 61)};
    };
    uint32_t next = 2;
    for_each_start(frame, next, 1003, key_at, [&](const PathRay& path) {
      const PathRay alone = start_path(frame, key_at(next++));
      using RayBits = std::array<uint32_t, 9>;
      ASSERT_EQ(std::bit_cast<RayBits>(path.ray), std::bit_cast<RayBits>(alone.ray)) << changes;
      ASSERT_EQ(path.cone_width.value(), alone.cone_width.value());
      ASSERT_EQ(path.key.sample, alone.key.sample);
    });
    EXPECT_EQ(next, 1003);
  }
}

}  // namespace
}  // namespace ferry::testing
