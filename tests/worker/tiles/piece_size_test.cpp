#include "worker/tiles/piece_size.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TEST(PieceSize, StaysLargestWhileEveryRayIsCastElsewhere) {
  PieceSize size;
  size.note(1000, 1000, std::chrono::milliseconds(1));
  const uint64_t largest = size.paths(0);
  ASSERT_GT(largest, 1000U);
  for (int turn = 0; turn < 2000; ++turn) {
    size.note(1000, 0, std::chrono::milliseconds(10));
    ASSERT_EQ(size.paths(0), largest) << "turn " << turn;
  }
}

}  // namespace
}  // namespace ferry
