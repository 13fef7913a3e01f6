#include "protocol/schedule.h"

#include <gmock/gmock.h>

namespace ferry {
namespace {

using ::testing::ElementsAre;

// The count that every tile has when each pass ends.
std::vector<uint32_t> pass_ends(uint32_t samples) {
  std::vector<uint32_t> ends;
  for (uint32_t first = 0; first < samples; first = unit_end(first, samples)) {
    const uint32_t end = unit_end(first, samples);
    EXPECT_LE(pass_of(first, samples), pass_of(end, samples));
    if (pass_of(end, samples) != pass_of(first, samples)) ends.push_back(end);
  }
  return ends;
}

TEST(Schedule, PassesQuadrupleUpToTheCountAskedFor) {
  EXPECT_THAT(pass_ends(1), ElementsAre(1));
  EXPECT_THAT(pass_ends(2), ElementsAre(1, 2));
  EXPECT_THAT(pass_ends(64), ElementsAre(1, 4, 16, 64));
  EXPECT_THAT(pass_ends(500), ElementsAre(1, 4, 8, 32, 128, 500));
  EXPECT_EQ(pass_ends(65'536).size(), 9);
}

}  // namespace
}  // namespace ferry
