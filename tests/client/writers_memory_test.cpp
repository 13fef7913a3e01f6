#include "client/outputs/writers_memory.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace ferry {
namespace {

TEST(WritersMemory, LargeNeedsNeverHoldMoreThanTheirPartTogether) {
  WritersMemory memory;
  std::atomic<uint64_t> held = 0;
  std::vector<std::jthread> writers;
  for (uint64_t writer = 1; writer <= 8; ++writer) {
    writers.emplace_back([&, writer] {
      WritersMemory::Share share(memory);
      for (int frame = 0; frame < 20; ++frame) {
        const uint64_t bytes = share.change_to(writer * 100 * kMegabyte);
        EXPECT_LE(held += bytes, kMostBytesToFinish);
        std::this_thread::yield();
        held -= bytes;
      }
    });
  }
}

TEST(WritersMemory, SmallNeedsPassALargeOneThatWaitsForAWriterWhoHangs) {
  WritersMemory memory;
  WritersMemory::Share hung(memory);
  hung.change_to(kMostBytesToFinish);
  auto large = std::async(std::launch::async,
                          [&] { return WritersMemory::Share(memory).change_to(100 * kMegabyte); });
  for (const uint64_t bytes : {kKilobyte, 24 * kMegabyte})
    EXPECT_EQ(WritersMemory::Share(memory).change_to(bytes), bytes);
  EXPECT_EQ(large.wait_for(0s), std::future_status::timeout);
  hung.give_back();
  EXPECT_EQ(large.get(), 100 * kMegabyte);
}

}  // namespace
}  // namespace ferry
