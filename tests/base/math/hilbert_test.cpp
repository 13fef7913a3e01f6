#include "base/math/hilbert.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace ferry {
namespace {

TEST(Hilbert, VisitsEveryCellOnceAndStepsToNeighbours) {
  for (uint32_t columns = 1; columns <= 70; ++columns) {
    for (uint32_t rows = 1; rows <= 70; ++rows) {
      std::vector<uint32_t> order = hilbert_order(columns, rows);
      for (size_t i = 1; i < order.size() && columns % 2 == 0 && rows % 2 == 0; ++i) {
        const uint32_t gap = std::max(order[i], order[i - 1]) - std::min(order[i], order[i - 1]);
        ASSERT_TRUE(gap == 1 || gap == columns) << columns << " x " << rows;
      }
      std::vector<uint32_t> all(size_t{columns} * rows);
      std::iota(all.begin(), all.end(), 0);
      std::ranges::sort(order);
      ASSERT_EQ(order, all) << columns << " x " << rows;
    }
  }
}

}  // namespace
}  // namespace ferry
