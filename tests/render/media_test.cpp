#include <gtest/gtest.h>

#include <algorithm>

#include "render/reference.h"
#include "render/shot_text.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

// A worker reads a job's shot with `parse_shot` alone, so one that 0.2.0 recorded is as this text.
TEST(FogAndHoldouts, ARecordedJobKeepsItsFogInFrontOfTheSkyAlone) {
  const BakedScene scene(hostile_scene({}), {});
  const std::string text = R"({"resolution": [16, 16], "spp": 1, "transparent_sky": true,
      "camera": {"position": [3, 6, 14], "look_at": [0, 0, 0], "fov": 120},
      "fog": {"density": 0.05, "height": 30},
      "lights": [{"type": "point", "position": [3, 9, 12], "intensity": 50, "casts_shadows": false}],
      "objects": [{"name": "*", "holdout": true}]})";
  const auto plane_of = [&](const Shot& shot, const char* channel) {
    return Reference(scene, {})
        .render(Frame(scene.index(), shot, nullptr))
        .image.channels.at(channel);
  };
  const Shot recorded = parse_shot(text, "a job");
  Shot beauty = recorded;
  beauty.objects.clear();
  std::vector<float> expected = plane_of(beauty, "R");
  const std::vector<float> alpha = plane_of(beauty, "A");
  for (size_t i = 0; i < alpha.size(); ++i) expected[i] *= 1 - alpha[i];
  ASSERT_GT(std::ranges::max(alpha), 0);
  ASSERT_GT(std::ranges::max(expected), 0);
  EXPECT_EQ(plane_of(recorded, "R"), expected);

  const Shot laid = ShotText(text, "a file").lay_over({{{"", "{}"}}}, {}).shot;
  EXPECT_EQ(std::ranges::max(plane_of(laid, "R")), 0);
}

}  // namespace
}  // namespace ferry::testing
