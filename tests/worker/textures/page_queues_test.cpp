#include "worker/textures/page_queues.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

constexpr PageQueues::Source kHot{1, pb::ReadPages::MAY_DECLINE};
constexpr PageQueues::Source kOther{2, pb::ReadPages::MAY_DECLINE};

TEST(PageQueues, TheCallsOfAWholeFarmFitInOneHoldersQueue) {
  for (const size_t workers : {1, 32, 400, 1000, 2048}) {
    PageQueues queues;
    size_t calls = 0;
    for (uint32_t page = 0; page < 10'000; ++page) {
      queues.add({1, page % 2 == 0 ? pb::ReadPages::MAY_DECLINE : pb::ReadPages::MUST_SERVE},
                 {.offset = page});
      while (queues.start(workers)) ++calls;
    }
    EXPECT_GE(calls, 2);
    EXPECT_LE(calls * workers, PageQueues::kMaxCallsAtAHolder);
  }
}

TEST(PageQueues, PagesThatWaitLeaveInFullCallsAndHoldUpNoOtherSource) {
  constexpr size_t kWorkers = 2048;
  PageQueues queues;
  queues.add(kHot, {});
  const PageQueues::Call first = queues.start(kWorkers).value();
  for (uint32_t page = 1; page < 100; ++page) queues.add(kHot, {.offset = page});
  queues.add(kOther, {});
  EXPECT_EQ(queues.start(kWorkers).value().source, kOther);
  EXPECT_FALSE(queues.start(kWorkers));
  EXPECT_EQ(queues.pages_in_calls(), 2);

  queues.finish(first);
  const PageQueues::Call second = queues.start(kWorkers).value();
  EXPECT_EQ(second.pages.size(), kMaxPagesInACall);
  EXPECT_EQ(second.pages.front().offset, 1);
}

}  // namespace
}  // namespace ferry
