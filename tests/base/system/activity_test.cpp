#include "base/system/activity.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/system/resources.h"

namespace ferry {
namespace {

double charged(Activity activity) { return sampled_seconds()[static_cast<size_t>(activity)]; }

void work_for(double cpu_seconds) {
  for (const double end = cpu_seconds_used() + cpu_seconds; cpu_seconds_used() < end;) continue;
}

TEST(Activity, TheOuterOneResumesWhenTheInnerEnds) {
  const ScopedActivity outer(Activity::kTracing);
  {
    const ScopedActivity inner(Activity::kShading);
    EXPECT_EQ(ScopedActivity::current(), Activity::kShading);
    std::jthread([] { EXPECT_EQ(ScopedActivity::current(), Activity::kOther); });
  }
  EXPECT_EQ(ScopedActivity::current(), Activity::kTracing);
}

// All of this is in CPU time, so it holds on a busy machine.
TEST(Activity, WorkIsChargedAndSleepIsNot) {
  const double film = charged(Activity::kFilm);
  const double cpu_at_start = cpu_seconds_used();
  std::thread([film] {
    sample_this_thread();
    {
      const ScopedActivity doing(Activity::kPaging);
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
    const ScopedActivity doing(Activity::kFilm);
    for (int i = 0; i < 1000 && charged(Activity::kFilm) < film + 0.1; ++i) work_for(0.01);
  }).join();
  EXPECT_GE(charged(Activity::kFilm) - film, 0.1);
  EXPECT_LE(charged(Activity::kFilm) - film, cpu_seconds_used() - cpu_at_start);
  EXPECT_LT(charged(Activity::kPaging), 0.05);
}

}  // namespace
}  // namespace ferry
