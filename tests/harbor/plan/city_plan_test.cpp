#include "harbor/plan/city_plan.h"

#include <gtest/gtest.h>

#include <set>

namespace ferry::harbor {
namespace {

TEST(CityPlan, TheCurveVisitsEveryCellOnceAndNeverJumps) {
  for (int side = CityPlan::kMinSide; side <= 300; side += 2) {
    const CityPlan plan(side, 0);
    const std::vector<Cell> cells = plan.cells();
    ASSERT_EQ(cells.size(), square<size_t>(side));
    std::vector<bool> visited(cells.size());
    const Cell first = plan.limits().first;
    for (size_t i = 0; i < cells.size(); ++i) {
      const auto [column, row] = cells[i];
      ASSERT_TRUE(plan.limits().contains(cells[i])) << side;
      auto mark = visited[(row - first.row) * side + column - first.column];
      ASSERT_FALSE(mark) << side;
      mark = true;
      if (i == 0) continue;
      ASSERT_EQ(std::abs(column - cells[i - 1].column) + std::abs(row - cells[i - 1].row), 1)
          << side;
    }
  }
}

TEST(CityPlan, EvenTheSmallestHasEverythingThatAHarborNeeds) {
  const CityPlan plan(CityPlan::kMinSide, 0);
  std::set<Use> uses;
  for (const Cell cell : plan.cells()) uses.insert(plan.use_of(cell));
  for (const Use use : {Use::kHouses, Use::kChurch, Use::kWarehouses, Use::kQuay, Use::kTerminal,
                        Use::kMarket, Use::kBerth, Use::kAnchorage}) {
    EXPECT_TRUE(uses.contains(use)) << static_cast<int>(use);
  }
}

// The streets and houses are laid out along the sides of a convex block.
TEST(CityPlan, BlocksStayConvexAndRoomy) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    const CityPlan plan(64, seed);
    for (const Cell cell : plan.cells()) {
      const std::array<Vec3f, 4> outline = plan.outline(cell);
      for (int i = 0; i < 4; ++i) {
        const Vec3f side = outline[(i + 1) % 4] - outline[i];
        const Vec3f next = outline[(i + 2) % 4] - outline[(i + 1) % 4];
        ASSERT_GT(cross(normalize(side), next).y, 20);
      }
    }
  }
}

}  // namespace
}  // namespace ferry::harbor
