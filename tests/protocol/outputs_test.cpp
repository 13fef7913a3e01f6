#include "protocol/outputs.h"

#include <gtest/gtest.h>

#include <set>

#include "base/frame_list.h"

namespace ferry {
namespace {

TEST(OutputPaths, AgreeWithAListOfEveryPath) {
  const std::vector<std::string> patterns = {
      "a.exr",    "./a.exr", "a#.exr",     "a##.exr",     "a1#.exr",   "a##1.exr",
      "a-#.exr",  "a12.exr", "a%03d.exr",  "a0##.exr",    "#/a1.exr",  "1//a#.exr",
      "#/a#.exr", "A#.exr",  "a##.##.exr", "a12.$F2.exr", "a$F20.exr", "a{frame}0.exr"};
  const std::vector<std::string> lists = {"1", "12", "-12--1", "0-130", "2-999x10"};
  std::vector<pb::SequenceOrder> orders;
  for (const std::string& pattern : patterns) {
    for (const std::string& list : lists) {
      if (!FramePattern(pattern).has_place() && parse_frame_list(list).size() > 1) continue;
      orders.emplace_back().set_write(pattern);
      orders.back().set_frames(list);
    }
  }
  int sharing = 0;
  for (const pb::SequenceOrder& one : orders) {
    const std::vector<int> frames = parse_frame_list(one.frames());
    const OutputPaths paths(one.write());
    std::set<std::string> all;
    for (uint32_t place = 0; place < frames.size(); ++place) {
      const std::string path = *all.insert(output_path(one, frames[place])).first;
      ASSERT_EQ(paths.at(frames[place]), path);
      ASSERT_EQ(paths.place_of(without_case(path), frames), place) << path;
    }
    for (const pb::SequenceOrder& other : orders) {
      const std::vector<int> its = parse_frame_list(other.frames());
      const bool shares = std::ranges::any_of(
          its, [&](int frame) { return all.contains(output_path(other, frame)); });
      const std::string found = paths.shared_with(frames, OutputPaths(other.write()), its);
      ASSERT_EQ(all.contains(found), shares) << one.ShortDebugString() << other.ShortDebugString();
      ASSERT_EQ(found.empty(), !shares);
      sharing += shares && one.write() != other.write() ? 1 : 0;
    }
  }
  EXPECT_GT(sharing, 100);
}

TEST(WriterRank, IsAfterAnotherOnlyWhereTheClockAndTheRestoresAgree) {
  const WriterRank rank{.farm = 1, .restores = 1, .number = 10};
  EXPECT_TRUE((WriterRank{1, 1, 11}.is_after(rank)));
  EXPECT_TRUE((WriterRank{1, 2, 11}.is_after(rank)));
  EXPECT_FALSE(rank.is_after(rank));
  EXPECT_FALSE((WriterRank{1, 0, 99}.is_after(rank))) << "the replaced farm's clock was ahead";
  EXPECT_FALSE((WriterRank{1, 2, 9}.is_after(rank))) << "the farm was restored from an old copy";
  EXPECT_FALSE((WriterRank{2, 1, 11}.is_after(rank)));
}

}  // namespace
}  // namespace ferry
