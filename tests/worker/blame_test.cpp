#include "worker/blame.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

constexpr Instant kStart{1h};

TEST(Blame, TellsTheHeavySendersFirstAndEveryoneInTheEnd) {
  Blame blame;
  blame.note_arrival(0, 10'000, kStart);
  blame.note_arrival(1, 3'000, kStart);
  blame.note_arrival(2, 50, kStart);
  EXPECT_FALSE(blame.should_tell(0, 0.9, kStart));
  EXPECT_TRUE(blame.should_tell(0, 1, kStart));
  EXPECT_FALSE(blame.should_tell(1, 1, kStart));
  EXPECT_TRUE(blame.should_tell(1, 2, kStart));
  EXPECT_FALSE(blame.should_tell(2, 2, kStart));
  EXPECT_TRUE(blame.should_tell(2, 3, kStart));
}

TEST(Blame, DoesNotRepeatItselfAtOnce) {
  Blame blame;
  blame.note_arrival(0, 100, kStart);
  EXPECT_TRUE(blame.should_tell(0, 4, kStart));
  EXPECT_FALSE(blame.should_tell(0, 4, kStart + 10ms));
  EXPECT_TRUE(blame.should_tell(0, 4, kStart + 100ms));
}

TEST(Blame, ForgetsAHeavySenderThatHasStopped) {
  Blame blame;
  blame.note_arrival(0, 1'000'000, kStart);
  blame.note_arrival(1, 100, kStart + 1min);
  EXPECT_TRUE(blame.should_tell(1, 1, kStart + 1min));
}

}  // namespace
}  // namespace ferry
