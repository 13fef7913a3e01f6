#include "cli/options/frames_option.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace ferry {
namespace {

TEST(FramesOption, FramesThatAreListedAgainCountOnceAndComeInOrder) {
  EXPECT_THAT(parse_frames("5,1-7x3,-2--1,4,-1,5"), testing::ElementsAre(-2, -1, 1, 4, 5, 7));
  std::string repeated = "1-100000";
  for (int i = 0; i < 20; ++i) repeated += ",1-100000";
  EXPECT_EQ(parse_frames(repeated), parse_frames("1-100000"));
  EXPECT_THROW(parse_frames(repeated + ",0"), BadInput);
}

}  // namespace
}  // namespace ferry
