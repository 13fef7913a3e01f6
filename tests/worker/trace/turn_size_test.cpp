#include "worker/trace/turn_size.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TurnSize after_paths_of(uint64_t casts, Duration time) {
  TurnSize size(kGigabyte);
  for (int turn = 0; turn < 20; ++turn) size.note(1000, 1000 * casts, 1000 * time);
  return size;
}

TEST(TurnSize, CheapPathsMayHaveLongTurns) {
  EXPECT_EQ(after_paths_of(4, 5us).when_short(), TurnSize::kShort);
  EXPECT_GT(after_paths_of(4, 5us).when_long(), 4 * TurnSize::kShort);
}

TEST(TurnSize, OnlyPathsThatAreSlowForTheirManyRaysHaveSmallTurns) {
  EXPECT_LT(after_paths_of(50, 300us).when_long(), TurnSize::kShort / 4);
  EXPECT_EQ(after_paths_of(3, 300us).when_long(), TurnSize::kShort);
}

}  // namespace
}  // namespace ferry
