#include "import/warnings.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace ferry {
namespace {

using ::testing::HasSubstr;

std::string refusal_of(const Warnings& warnings, std::string_view allowed = "") {
  try {
    warnings.require_allowed(parse_kinds(allowed), "a.usda");
  } catch (const BadInput& error) {
    return error.what();
  }
  return "";
}

TEST(Warnings, ARefusalListsWhatIsNotAllowedAndGivesTheWholeOption) {
  Warnings warnings;
  warnings.warn("a.usda", "harmless");
  EXPECT_EQ(refusal_of(warnings), "");
  for (const char* prim : {"/p10", "/p9", "/p10"})
    warnings.unsupported(Unsupported::kMotion, std::string("a.usda: ") + prim, "it is sharp");
  warnings.unsupported(Unsupported::kMotion, "a.usda: /p9", "it is stiff");
  warnings.unsupported(Unsupported::kOsl, "a.usda: /look", "it is grey");

  EXPECT_EQ(refusal_of(warnings, "osl,hair"),
            "a.usda: the picture would differ from what the file asks for:\n"
            "  motion (2)\n"
            "    a.usda: /p9, /p10: it is sharp\n"
            "    a.usda: /p9: it is stiff\n"
            "To go on all the same, give --allow osl,motion");
  EXPECT_EQ(refusal_of(warnings, "osl,motion"), "");
  EXPECT_EQ(refusal_of(warnings, "all"), "");
  EXPECT_EQ(warnings.unsupported_counts(), "osl=1,motion=2");
}

TEST(Warnings, AMillionPlacesGiveAShortMessageInAnyOrder) {
  const auto refusal = [](int count, bool backward) {
    Warnings warnings;
    for (int i = 0; i < count; ++i) {
      const int number = backward ? count - 1 - i : i;
      warnings.unsupported(Unsupported::kHair, fmt::format("/p{}", number),
                           fmt::format("text {}", number % 50));
    }
    return refusal_of(warnings);
  };
  EXPECT_EQ(refusal(5000, false), refusal(5000, true));
  EXPECT_THAT(refusal(5000, true), HasSubstr("hair (5000)\n    /p0, /p50, "));
  EXPECT_THAT(refusal(5000, true), HasSubstr("and 4904 more"));
  const std::string huge = refusal(1'100'000, false);
  EXPECT_THAT(huge, HasSubstr("and at least 999904 more"));
  EXPECT_LT(huge.size(), 2000);
}

}  // namespace
}  // namespace ferry
