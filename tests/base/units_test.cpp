#include "base/units.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace ferry {
namespace {

TEST(Units, ParsesSizesAndCounts) {
  EXPECT_EQ(parse_size("4096"), 4096);
  EXPECT_EQ(parse_size("64KB"), 65536);
  EXPECT_EQ(parse_size("1.5 gib"), 3 * kGigabyte / 2);
  EXPECT_EQ(parse_count("20M"), 20'000'000);
  for (const char* bad : {"", "MB", "-1GB", "12 apples", "nan", "1e30TB"}) {
    EXPECT_THROW(parse_size(bad), BadInput) << bad;
  }
  EXPECT_THROW(parse_count("20MB"), BadInput);
}

TEST(Units, FormatsWithThreeDigits) {
  EXPECT_EQ(format_size(512), "512 B");
  EXPECT_EQ(format_size(3 * kGigabyte / 2), "1.50 GB");
  EXPECT_EQ(format_count(2.12e9), "2.12 G");
  EXPECT_EQ(format_duration(185), "3 min 05 s");
}

}  // namespace
}  // namespace ferry
