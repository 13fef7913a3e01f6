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

}  // namespace
}  // namespace ferry
