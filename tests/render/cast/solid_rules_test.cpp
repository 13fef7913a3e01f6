#include <gtest/gtest.h>

#include "base/sampling/random.h"
#include "render/cast/object_rules.h"
#include "render/path/unfit_ray.h"

namespace ferry::testing {
namespace {

constexpr size_t kPromisedSolids = 17;  // In docs/shots.md.

// So many materials absorb, and there are so many priorities and indices. One of the two objects
// does not shade the light.
class SolidsOfARay : public ::testing::TestWithParam<std::pair<uint32_t, uint32_t>> {
 protected:
  struct Entered {
    Medium medium;
    bool shades;
    float ior;
    GlassPriority priority;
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

  // With one index, the surfaces state ratios.
  Solid solid_of(Entered solid) const {
    const LinkClass unblocked = objects_.unblocked(name_key(solid.shades ? "wall" : "window"));
    return rules_.solid_of(solid.medium, unblocked,
                           GetParam().second > 1 ? std::optional(solid.ior) : std::nullopt,
                           solid.priority);
  }

  // Keeps both the ray's stack and the whole list, which is in the order of entry.
  void cross(Entered solid, bool from_outside) {
    rules_.cross(stack_, solid_of(solid), from_outside);
    if (from_outside) return all_.push_back(solid);
    const auto last = std::ranges::find_if(all_.rbegin(), all_.rend(), [&](const Entered& other) {
      return other.medium == solid.medium && other.ior == solid.ior &&
             other.priority == solid.priority;
    });
    if (last != all_.rend()) all_.erase(std::next(last).base());
  }

  // Neither the air nor clear glass absorbs, so they count as one.
  Entered winner(bool must_shade) const {
    Entered best{kClearMedium, true, 1, kNoGlassPriority};
    for (const Entered& solid : all_) {
      if ((solid.shades || !must_shade) && solid.priority >= best.priority) best = solid;
    }
    return best;
  }

  const Shot shot_ = make_shot();
  const MaterialOverrides materials_{shot_.materials, ColorConversion(shot_)};
  const ObjectRules objects_{shot_, make_names(), materials_};
  const SolidRules& rules_ = objects_.solids();
  SolidStack stack_;
  std::vector<Entered> all_;
};

TEST_P(SolidsOfARay, AreThoseOfAnEndlessListOrElseRefusedForTheirDepth) {
  const auto [absorbing, variety] = GetParam();
  Random random(absorbing);
  int refusals = 0;
  for (int path = 0; path < 2000; ++path) {
    stack_ = {};
    all_.clear();
    size_t deepest = 0;
    const uint32_t shading = random.below(3);
    const uint32_t way_in = random.below(3 * SolidStack::kCapacity);
    try {
      for (uint32_t step = 0; step < 3 * way_in; ++step) {
        const bool from_outside = random.chance(step < way_in ? 0.9f : 0.1f);
        Entered solid{static_cast<Medium>(1 + random.below(absorbing + 1)),
                      random.below(2) < shading, 1 + static_cast<float>(random.below(variety)) / 4,
                      static_cast<GlassPriority>(1 + random.below(variety))};
        // Only where the medium alone tells solids apart does a ray leave one that it is not in.
        if (!from_outside && !all_.empty() && (variety > 1 || random.chance(0.8f)))
          solid = all_[random.below(all_.size())];
        if (!from_outside && all_.empty() && variety > 1) continue;
        const SolidStack stack_before = stack_;
        const float before = winner(false).ior;
        cross(solid, from_outside);
        deepest = max(deepest, all_.size());
        ASSERT_TRUE(rules_.is_possible(stack_)) << path;
        for (const bool must_shade : {false, true}) {
          const LinkSet blockers = must_shade ? 1 : ObjectRules::kEveryObject;
          ASSERT_EQ(max(rules_.medium_within(stack_, blockers), kClearMedium),
                    winner(must_shade).medium)
              << path;
          if (deepest > SolidStack::kCapacity) continue;
          ASSERT_EQ(rules_.priority_within(stack_, blockers), winner(must_shade).priority) << path;
        }
        if (variety == 1) continue;
        const auto [inner, outer] = rules_.sides_of(stack_before, solid_of(solid), from_outside);
        ASSERT_EQ(from_outside ? outer : inner, before) << path;
        ASSERT_EQ(from_outside ? inner : outer, winner(false).ior) << path;
      }
    } catch (const UnfitRay&) {
      ++refusals;
      ASSERT_GT(deepest, kPromisedSolids) << path;
    }
  }
  EXPECT_GT(refusals, 0);
}

INSTANTIATE_TEST_SUITE_P(, SolidsOfARay,
                         ::testing::Values(std::pair(1U, 1U), std::pair(9U, 1U),
                                           std::pair(8192U, 1U), std::pair(0U, 4U),
                                           std::pair(2U, 2U), std::pair(300U, 9U)),
                         [](const auto& test) { return std::to_string(test.param.first); });

}  // namespace
}  // namespace ferry::testing
