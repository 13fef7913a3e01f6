#include "scene/scene_names.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/formats.h"

namespace ferry {
namespace {

std::string leaf(size_t number) { return fmt::format("/set/tree{}/leaves", number); }

Bytes stored(const NameList& names) {
  SectionWriter writer(kIndexTag);
  names.write(writer);
  return std::move(writer).finish();
}

NameList read_back(const NameList& names) {
  const Bytes bytes = stored(names);
  SectionReader reader(bytes, "the list");
  return NameList(reader);
}

TEST(NameList, TellsAGroupFromAnObjectInASceneOfAnySize) {
  for (const size_t count : {NameList::kMost, NameList::kMost + 9, 2 * NameList::kMostPrints}) {
    NameList made;
    for (size_t i = 0; i < count; ++i) made.add(leaf(i));
    const NameList names = read_back(made);
    for (size_t i = 0; i < count; ++i) {
      ASSERT_TRUE(names.may_have(leaf(i)));
      ASSERT_FALSE(names.may_have(fmt::format("/set/tree{}", i)));
    }
  }
}

TEST(NameList, HasTheSameBytesHoweverItWasJoined) {
  constexpr size_t kCount = NameList::kMost + NameList::kMostPrints + 99;
  const auto name = [](size_t i) { return leaf(i) + std::string(i % 1000 == 0 ? 200 : 0, 's'); };
  NameList whole;
  for (size_t i = 0; i < kCount; ++i) whole.add(name(i));
  NameList joined;
  size_t end = kCount;
  for (const size_t first : {kCount - 5, kCount - 5 - NameList::kMost, size_t{4000}, size_t{0}}) {
    NameList part;
    while (end > first) part.add(name(--end));
    joined.join(read_back(part));
  }
  EXPECT_EQ(stored(joined), stored(whole));
}

TEST(NameList, OneWithNoPrintsMayHaveAnyNameThatItCouldNotList) {
  NameList whole;
  for (size_t i = 0; i < NameList::kMost + 9; ++i) whole.add(leaf(i));
  NameList copy;
  for (const std::string_view entry : whole.entries()) copy.add_entry(entry);
  NameList released = read_back(copy);
  released.add("/zebra");
  EXPECT_TRUE(read_back(released).may_have("/zoo"));
  EXPECT_FALSE(released.may_have("/ant"));
}

}  // namespace
}  // namespace ferry
