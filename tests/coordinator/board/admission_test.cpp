#include "coordinator/board/admission.h"

#include <gmock/gmock.h>

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;

std::optional<NoRoom> refusal(std::span<const Tenant> tenants, std::string_view artist,
                              const JobLimits& limits, uint64_t image_bytes = 1,
                              uint64_t tiles = 1) {
  try {
    check_room(tenants, artist, image_bytes, tiles, limits);
    return std::nullopt;
  } catch (const NoRoom& error) {
    return error;
  }
}

size_t flood(std::vector<Tenant>& tenants, std::string_view artist, const JobLimits& limits) {
  size_t accepted = 0;
  for (; !refusal(tenants, artist, limits); ++accepted) tenants.push_back({artist, 1, 10s, 1h});
  return accepted;
}

TEST(Admission, EachFloodTakesHalfOfWhatIsLeftUntilTheQueueIsFull) {
  const JobLimits limits{.unfinished_jobs = 16};
  std::vector<Tenant> tenants;
  std::vector<size_t> taken;
  for (const char* artist : {"a", "b", "c", "d", "e", "f"})
    taken.push_back(flood(tenants, artist, limits));
  EXPECT_THAT(taken, ::testing::ElementsAre(8, 4, 2, 1, 1, 0));
  EXPECT_THAT(refusal(tenants, "f", limits)->what(), HasSubstr("the farm has 16 unfinished jobs"));
}

TEST(Admission, TheQueueTakesFewerFramesOnlyIfTheyAreLargerThan4K) {
  const auto fill = [](uint64_t tiles) {
    std::vector<Tenant> tenants;
    while (!refusal(tenants, "newcomer", {}, 1, tiles))
      tenants.push_back({"another", 1, 10s, 1h, tiles});
    return tenants;
  };
  EXPECT_EQ(fill(JobLimits::kTilesOfAFrame).size(), 256);
  const uint64_t large = 8 * JobLimits::kTilesOfAFrame;
  std::vector<Tenant> tenants = fill(large);
  EXPECT_EQ(tenants.size(), 32);
  tenants.back().ends_in.reset();
  EXPECT_NO_THROW(check_room(tenants, "another", 1, large, {}, large)) << "as a next try";
  EXPECT_THROW(check_room(tenants, "another", 1, large + 1, {}, large), NoRoom);
}

TEST(Admission, SaysWhenEnoughWillHaveEnded) {
  const JobLimits limits{.unfinished_jobs = 5};
  const std::vector<Tenant> tenants = {
      {"ann", 1, 40s}, {"ann", 1, 30s}, {"ann", 1, 20s}, {"bob", 1, 2500ms}, {"eve", 1, 50s}};
  EXPECT_EQ(refusal(tenants, "dan", limits)->retry_after, 3s);
  // After 20 s she would hold two, and two would be left.
  EXPECT_EQ(refusal(tenants, "ann", limits)->retry_after, 30s);
}

TEST(Admission, ImagesHoldTheirRoomUntilTheirTimeIsUpButNotTheQueue) {
  const JobLimits limits{.unfinished_jobs = 1, .image_bytes = 100};
  const std::vector<Tenant> tenants = {{"ann", 40, std::nullopt, 9min},
                                       {"bob", 30, std::nullopt, 1min}};
  EXPECT_FALSE(refusal(tenants, "dan", limits, 30));
  EXPECT_EQ(refusal(tenants, "dan", limits, 31)->retry_after, 1min);
  EXPECT_EQ(refusal(tenants, "dan", limits, 61)->retry_after, 9min);
  EXPECT_THAT(refusal(tenants, "ann", limits)->what(), HasSubstr("kept for other artists"));
}

}  // namespace
}  // namespace ferry::testing
