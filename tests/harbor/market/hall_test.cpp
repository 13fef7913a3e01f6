#include "harbor/market/hall.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ferry::harbor {
namespace {

// With less, a worker's replicas would hold most of it.
TEST(Hall, HasAboutAnEighthOfTheParts) {
  for (int side = CityPlan::kMinSide; side <= 300; side += 2) {
    const double sections = Hall(CityPlan(side, 0)).section_count();
    EXPECT_NEAR(sections / (sections + square(side)), 0.11, 0.02) << side;
  }
}

TEST(Hall, EveryAnchorIsInJustOneSection) {
  for (const int side : {6, 14, 30, 68}) {
    const std::vector<Hall::Section> sections = Hall(CityPlan(side, 0)).sections();
    for (const Hall::Section& section : sections) {
      const auto [lower, upper, seed] = section;
      for (const Vec2f corner : {lower, upper, Vec2f{lower.x, upper.y}, Vec2f{upper.x, lower.y}}) {
        EXPECT_EQ(std::ranges::count_if(sections, [&](auto& s) { return s.contains(corner); }), 1);
      }
    }
  }
}

}  // namespace
}  // namespace ferry::harbor
