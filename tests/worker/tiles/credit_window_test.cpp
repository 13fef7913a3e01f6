#include "worker/tiles/credit_window.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TEST(CreditWindow, DoublesEachRoundUpToItsLimit) {
  CreditWindow window(1000, 6400);
  window.note_return(999);
  EXPECT_EQ(window.size(), 1000);
  window.note_return(1);
  EXPECT_EQ(window.size(), 2000);
  for (int round = 0; round < 5; ++round) window.note_return(window.size());
  EXPECT_EQ(window.size(), 6400);
}

TEST(CreditWindow, HalvesWhatWasOutOnceARoundAndThenGrowsSlowly) {
  CreditWindow window(6400, 6400);
  window.note_crowding(1600);
  window.note_return(1500);
  window.note_crowding(100);
  EXPECT_EQ(window.size(), 800) << "the rays from before the cut are still coming back";
  window.note_return(100);
  EXPECT_EQ(window.size(), 800);
  window.note_return(800);
  EXPECT_EQ(window.size(), 900);
}

TEST(CreditWindow, AJobThatIsBlockedLeavesAnotherItsShare) {
  CreditWindow window(800, 6400);
  window.note_crowding(600);
  EXPECT_EQ(window.room({600, 600}, 2, false), 0);
  EXPECT_EQ(window.room({0, 600}, 2, true), 400);
  EXPECT_EQ(window.room({100, 700}, 2, false), 50);
}

TEST(CreditWindow, NeverCloses) {
  CreditWindow window(6400, 6400);
  window.note_crowding(0);
  EXPECT_EQ(window.size(), 100);
}

}  // namespace
}  // namespace ferry
