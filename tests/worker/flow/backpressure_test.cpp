#include "worker/flow/backpressure.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

constexpr Instant kStart{1h};

TEST(Backpressure, TellsTheHeavySendersFirstAndEveryoneInTheEnd) {
  Backpressure backpressure;
  backpressure.note_arrival(0, 10'000, kStart);
  backpressure.note_arrival(1, 3'000, kStart);
  backpressure.note_arrival(2, 50, kStart);
  EXPECT_FALSE(backpressure.should_tell(0, 0.9, kStart));
  EXPECT_TRUE(backpressure.should_tell(0, 1, kStart));
  EXPECT_FALSE(backpressure.should_tell(1, 1, kStart));
  EXPECT_TRUE(backpressure.should_tell(1, 2, kStart));
  EXPECT_FALSE(backpressure.should_tell(2, 2, kStart));
  EXPECT_TRUE(backpressure.should_tell(2, 3, kStart));
}

TEST(Backpressure, DoesNotRepeatItselfAtOnce) {
  Backpressure backpressure;
  backpressure.note_arrival(0, 100, kStart);
  EXPECT_TRUE(backpressure.should_tell(0, 4, kStart));
  EXPECT_FALSE(backpressure.should_tell(0, 4, kStart + 10ms));
  EXPECT_TRUE(backpressure.should_tell(0, 4, kStart + 100ms));
}

TEST(Backpressure, ForgetsAHeavySenderThatHasStopped) {
  Backpressure backpressure;
  backpressure.note_arrival(0, 1'000'000, kStart);
  backpressure.note_arrival(1, 100, kStart + 1min);
  EXPECT_TRUE(backpressure.should_tell(1, 1, kStart + 1min));
}

}  // namespace
}  // namespace ferry
