#include "base/utf8.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TEST(Utf8, OnlyWhatIsNoCharacterIsReplaced) {
  EXPECT_EQ(as_utf8("caf\xc3\xa9\n\xf0\x9f\x9a\xa2"), "caf\xc3\xa9\n\xf0\x9f\x9a\xa2");
  EXPECT_EQ(as_utf8("caf\xe9.glb"), "caf?.glb");
  EXPECT_EQ(as_utf8("\xc0\x80 \xed\xa0\x80 \xe2\x82"), "?? ??? ??");
}

TEST(Utf8, PlainTextHasNoControlCharacter) {
  EXPECT_EQ(as_plain_text("\x1b[2J\n\x7f\xc2\x9b\x9b \xc3\xa9"), "?[2J???? \xc3\xa9");
}

}  // namespace
}  // namespace ferry
