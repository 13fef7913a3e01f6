#include "worker/window.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

void finish_full_round(Window& window) {
  window.note_full();
  window.note_returned(window.size());
}

TEST(Window, AllHomesTogetherStartWithinHalfAPool) { EXPECT_EQ(Window(80'000, 10).size(), 4000); }

TEST(Window, GrowsOnlyWhenItHeldTheHomeBackAndNotWithoutLimit) {
  Window window(80'000, 10);
  window.note_returned(100'000);
  EXPECT_EQ(window.size(), 4000);
  finish_full_round(window);
  EXPECT_GT(window.size(), 4000);
  for (int round = 0; round < 100; ++round) finish_full_round(window);
  EXPECT_EQ(window.size(), 4 * 80'000);
}

TEST(Window, IsCutOnceARoundFromWhatWasReallyOut) {
  Window window(80'000, 10);
  for (int notice = 0; notice < 10; ++notice) window.note_busy(2000);
  EXPECT_EQ(window.size(), 1500);
  finish_full_round(window);
  EXPECT_EQ(window.size(), 1500);
  window.note_busy(2000);
  EXPECT_LT(window.size(), 1500);
}

TEST(Window, NeverClosesAndOpensAgain) {
  Window window(80'000, 10);
  window.note_busy(0);
  EXPECT_GT(window.size(), 0);
  for (int round = 0; round < 50; ++round) finish_full_round(window);
  EXPECT_GT(window.size(), 4000);
}

}  // namespace
}  // namespace ferry
