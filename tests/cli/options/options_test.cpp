#include "cli/options/options.h"

#include <gtest/gtest.h>
#include <tbb/parallel_for.h>

#include <latch>

namespace ferry {
namespace {

TEST(ThreadsOption, GivesExactlyThatManyThreadsWhateverTheCores) {
  static constexpr int kThreads = 70;
  CLI::App command;
  ThreadsOption threads;
  threads.add_to(command);
  command.parse("--threads " + std::to_string(kThreads));
  threads.run([] {
    ASSERT_EQ(tbb::this_task_arena::max_concurrency(), kThreads);
    std::latch all_at_once(kThreads);
    tbb::parallel_for(
        0, kThreads, [&](int) { all_at_once.arrive_and_wait(); }, tbb::simple_partitioner());
  });
}

}  // namespace
}  // namespace ferry
