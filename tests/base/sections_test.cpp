#include "base/sections.h"

#include <gmock/gmock.h>

namespace ferry {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Bytes example() {
  SectionWriter writer("EXAMPLE1");
  writer.add(std::vector<uint8_t>{1, 2, 3});
  writer.add(std::vector<float>{});
  writer.add_one(2.5);
  return std::move(writer).finish();
}

void read_all(ByteView blob) {
  SectionReader reader(blob, "EXAMPLE1", "the example");
  EXPECT_THAT(reader.next_copy<uint8_t>(), ElementsAre(1, 2, 3));
  EXPECT_TRUE(reader.next<float>().empty());
  const auto& number = reader.next_one<double>();
  EXPECT_EQ(number, 2.5);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(&number) % kSectionAlignment, 0);
}

TEST(Sections, ComeBackInOrderAndAligned) { read_all(example()); }

TEST(Sections, ABlobCutAnywhereIsRefusedByName) {
  const Bytes blob = example();
  for (size_t size = 0; size < blob.size(); ++size) {
    EXPECT_THAT([&] { read_all(ByteView(blob).first(size)); },
                ThrowsMessage<BadInput>(HasSubstr("the example")));
  }
}

TEST(Sections, WrongKindsAndLengthsAreRefused) {
  Bytes blob = example();
  EXPECT_THROW(SectionReader(blob, "EXAMPLE2", "blob"), BadInput);
  EXPECT_THROW(SectionReader(blob, "EXAMPLE1", "blob").next<uint16_t>(), BadInput);
  EXPECT_THROW(SectionReader(blob, "EXAMPLE1", "blob").next_one<uint8_t>(), BadInput);
  std::fill_n(blob.begin() + 8, 8, 0xff);  // A length that wraps around when added to its start.
  EXPECT_THROW(SectionReader(blob, "EXAMPLE1", "blob").next_bytes(), BadInput);
}

Bytes with_optional(const std::vector<std::vector<uint32_t>>& sections) {
  SectionWriter writer("Optional");
  for (const std::vector<uint32_t>& section : sections) writer.add_optional(bytes_of(section));
  return std::move(writer).finish();
}

TEST(OptionalSections, ThatAreEmptyAtTheEndChangeNoByteAndAreReadAsEmpty) {
  const Bytes blob = with_optional({{}, {7}});
  EXPECT_EQ(with_optional({{}, {7}, {}, {}}), blob);
  SectionReader reader(blob, "Optional", "a blob");
  for (const size_t size : {0, 1, 0}) {
    std::span<const uint32_t> section;
    reader.read_optional(section);
    EXPECT_EQ(section.size(), size);
  }
  EXPECT_NO_THROW(reader.require_end());
}

TEST(OptionalSections, ThatTheReaderDoesNotKnowAreRefused) {
  const Bytes blob = with_optional({{1}, {2}});
  SectionReader reader(blob, "Optional", "a blob");
  reader.next_bytes();
  EXPECT_THROW(reader.require_end(), BadInput);
}

TEST(GrowingRecords, GiveDefaultsForWhatWasNotStoredAndRefuseWhatIsNotKnown) {
  struct Grown {
    uint32_t first = 0, second = 0, third = 9;
  };
  const Bytes blob = with_optional({{1, 2, 3, 4}});
  const auto read = [&](size_t count) {
    GrowingRecords<Grown> records;
    SectionReader(blob, "Optional", "a blob").read_optional(records, count);
    return records;
  };
  const Grown last = read(2)[1];
  EXPECT_EQ((std::array{last.first, last.second, last.third}), (std::array{3U, 4U, 9U}));
  for (const size_t count : {0, 1, 3}) EXPECT_THROW(read(count), BadInput) << count;
}

}  // namespace
}  // namespace ferry
