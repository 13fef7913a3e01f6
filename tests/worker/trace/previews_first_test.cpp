#include "worker/trace/previews_first.h"

#include <gmock/gmock.h>

namespace ferry {
namespace {

using ::testing::ElementsAre;

constexpr uint64_t kPixelsOf4K = 3840 * 2160;

std::vector<uint32_t> order_of(std::vector<JobInLine> line) {
  put_previews_first(line);
  std::vector<uint32_t> numbers(line.size());
  std::ranges::transform(line, numbers.begin(), &JobInLine::number);
  return numbers;
}

TEST(PreviewsFirst, NewFinalsOvertakeARunningOneButNotADraft) {
  EXPECT_THAT(order_of({{1, kPixelsOf4K / 16, 16, false},
                        {2, kPixelsOf4K, 64, false},
                        {3, kPixelsOf4K, 64, true},
                        {4, kPixelsOf4K, 64, true}}),
              ElementsAre(1, 3, 4, 2));
}

TEST(PreviewsFirst, AJobThatIsMostlyItsFirstPassWaitsItsTurn) {
  EXPECT_THAT(order_of({{1, kPixelsOf4K, 64, false}, {2, kPixelsOf4K, 2, true}}),
              ElementsAre(1, 2));
}

}  // namespace
}  // namespace ferry
