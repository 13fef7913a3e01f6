#include "render/cast/object_rules.h"

#include <gtest/gtest.h>

#include "base/sampling/random.h"
#include "render/path/unfit_ray.h"

namespace ferry::testing {
namespace {

// So many materials absorb, and one of the two objects does not shade the light.
class SolidsOfARay : public ::testing::TestWithParam<std::pair<uint32_t, size_t>> {
 protected:
  struct Entered {
    Medium medium;
    bool shades;
  };

  static Shot make_shot() {
    Shot shot{.lights = {{.source = PointLight{}, .shadowed_by = {{"wall"}}}}};
    for (uint32_t i = 0; i < GetParam().first; ++i)
      shot.materials.push_back({.name = std::to_string(i), .transmission_color = Rgb::gray(0.5f)});
    return shot;
  }
  static NameList make_names() {
    NameList names;
    names.add("wall");
    names.add("window");
    return names;
  }

  // Keeps both the ray's stack and the whole list, whose outermost is never clear glass.
  void cross(Entered solid, bool from_outside) {
    const NameKey object = name_key(solid.shades ? "wall" : "window");
    stack_ = rules_.beyond(stack_, rules_.solid_of(solid.medium, object), from_outside);
    if (from_outside) {
      all_.push_back(solid);
    } else {
      const auto last =
          std::ranges::find(all_.rbegin(), all_.rend(), solid.medium, &Entered::medium);
      if (last != all_.rend()) all_.erase(std::next(last).base());
    }
    while (!all_.empty() && all_.front().medium == kClearMedium) all_.erase(all_.begin());
  }

  // Neither the air nor clear glass absorbs, so they count as one.
  Medium innermost(bool must_shade) const {
    const auto last = std::ranges::find_if(all_.rbegin(), all_.rend(), [&](const Entered& solid) {
      return solid.shades || !must_shade;
    });
    return last == all_.rend() ? kClearMedium : last->medium;
  }

  const Shot shot_ = make_shot();
  const MaterialOverrides materials_{shot_.materials, ColorConversion(shot_)};
  const ObjectRules rules_{shot_, make_names(), materials_};
  SolidStack stack_;
  std::vector<Entered> all_;
};

TEST_P(SolidsOfARay, AreThoseOfAnEndlessListOrElseRefusedForTheirDepth) {
  const auto [absorbing, remembered] = GetParam();
  Random random(absorbing);
  int refusals = 0;
  for (int path = 0; path < 2000; ++path) {
    stack_ = {};
    all_.clear();
    size_t deepest = 0;
    const uint32_t shading = random.below(3);
    const uint32_t way_in = random.below(3 * remembered);
    try {
      for (uint32_t step = 0; step < 3 * way_in; ++step) {
        const bool from_outside = random.chance(step < way_in ? 0.9f : 0.1f);
        Entered solid{static_cast<Medium>(1 + random.below(absorbing + 1)),
                      random.below(2) < shading};
        if (!from_outside && !all_.empty() && random.chance(0.8f))
          solid = all_[random.below(all_.size())];
        cross(solid, from_outside);
        deepest = max(deepest, all_.size());
        ASSERT_EQ(max(rules_.medium_within(stack_), kClearMedium), innermost(false)) << path;
        ASSERT_EQ(max(rules_.medium_within(stack_, 1), kClearMedium), innermost(true)) << path;
      }
    } catch (const UnfitRay&) {
      ++refusals;
      ASSERT_GT(deepest, remembered) << path;
    }
  }
  EXPECT_GT(refusals, 0);
}

INSTANTIATE_TEST_SUITE_P(, SolidsOfARay,
                         ::testing::Values(std::pair(1U, size_t{22}), std::pair(9U, size_t{14}),
                                           std::pair(300U, size_t{6}), std::pair(8192U, size_t{4})),
                         [](const auto& test) { return std::to_string(test.param.first); });

}  // namespace
}  // namespace ferry::testing
