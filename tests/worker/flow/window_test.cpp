#include "worker/flow/window.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

constexpr Instant kStart{1h};

void finish_full_round(Window& window) {
  window.note_full();
  window.note_returned(window.size());
}

TEST(Window, GrowsOnlyWhenItHeldTheHomeBackAndNotWithoutLimit) {
  Window window(80'000, 10);
  window.note_returned(100'000);
  EXPECT_EQ(window.size(), 16'000);
  finish_full_round(window);
  EXPECT_EQ(window.size(), 32'000);
  for (int round = 0; round < 100; ++round) finish_full_round(window);
  EXPECT_EQ(window.size(), 4 * 80'000);
}

TEST(Window, IsCutOnceARoundHoweverLongThatIs) {
  Window window(80'000, 10);
  for (int notice = 0; notice < 10; ++notice) window.note_busy(kStart + notice * 1s);
  finish_full_round(window);
  EXPECT_EQ(window.size(), 12'000);
  window.note_busy(kStart + 10s);
  EXPECT_EQ(window.size(), 9000);
}

TEST(Window, OneQueueIsOneCutHoweverShortTheRoundsAre) {
  Window window(80'000, 10);
  for (int notice = 0; notice < 5; ++notice) {
    window.note_busy(kStart + notice * 50ms);
    finish_full_round(window);
  }
  EXPECT_EQ(window.size(), 12'000);
}

TEST(Window, ShrinksUntilAllHomesTogetherFitHalfAPoolAndOpensAgain) {
  Window window(80'000, 10);
  for (int round = 0; round < 50; ++round) {
    window.note_busy(kStart + round * 1s);
    finish_full_round(window);
  }
  EXPECT_EQ(window.size(), 4000);
  finish_full_round(window);
  EXPECT_EQ(window.size(), 5000);
}

TEST(Window, HasSlackOnlyWhileSomeWorkerIsBusy) {
  Window window(80'000, 10);
  EXPECT_EQ(window.slack(kStart), 0s);
  for (int round = 0; round < 10; ++round) {
    window.note_busy(kStart + round * 1s);
    finish_full_round(window);
  }
  EXPECT_EQ(window.slack(kStart + 10s), 250ms);
  EXPECT_EQ(window.slack(kStart + 20s), 0s);
  window.note_busy(kStart + 20s);
  EXPECT_EQ(window.slack(kStart + 20s), 30ms);
}

}  // namespace
}  // namespace ferry
