#include "import/warnings.h"

#include <gmock/gmock.h>

#include <functional>

#include "base/error.h"

namespace ferry {
namespace {

using ::testing::HasSubstr;

std::string refusal_of(const std::function<void(Warnings&)>& report, std::string_view list = "") {
  Allowance allowed;
  allowed.add(list);
  Warnings warnings;
  warnings.allow(allowed);
  report(warnings);
  try {
    warnings.require_allowed("a.usda");
  } catch (const BadInput& error) {
    return error.what();
  }
  return "";
}

TEST(Warnings, ARefusalListsWhatIsNotAllowedAndGivesTheWholeOption) {
  EXPECT_EQ(refusal_of([](Warnings& warnings) { warnings.warn("a.usda", "harmless"); }), "");
  const auto report = [](Warnings& warnings) {
    for (const char* prim : {"/p10", "/p9", "/p10"})
      warnings.unsupported(Unsupported::kMotion, std::string("a.usda: ") + prim, "it is sharp");
    warnings.unsupported(Unsupported::kMotion, "a.usda: /p9", "it is stiff");
    warnings.unsupported(Unsupported::kOsl, "a.usda: /look", "it is grey");
    EXPECT_EQ(warnings.unsupported_counts(), "osl=1,motion=2");
  };

  EXPECT_EQ(refusal_of(report, "osl,hair"),
            "a.usda: the picture would differ from what the file asks for:\n"
            "  motion (2)\n"
            "    a.usda: /p9, /p10: it is sharp\n"
            "    a.usda: /p9: it is stiff\n"
            "To go on all the same, give --allow osl,motion");
  EXPECT_EQ(refusal_of(report, "osl,motion"), "");
  EXPECT_EQ(refusal_of(report, "all"), "");
}

TEST(Warnings, ANameAllowsThatThingAndNoOtherOfItsKind) {
  const auto report = [](Warnings& warnings) {
    warnings.unsupported(Unsupported::kLights, "/key", "no spread", "arnold:spread");
    warnings.unsupported(Unsupported::kLights, "/fill", "no exposure", "arnold:exposure");
    warnings.unsupported(Unsupported::kCamera, "/eye", "no exposure", "arnold:exposure");
    warnings.unsupported(Unsupported::kOutputs, "/depth", "no layer");
    warnings.unsupported(Unsupported::kOutputs, "/settings", "no switch", "arnold:ignore_bump");
    EXPECT_EQ(warnings.unsupported_counts(), "lights=2,camera=1,outputs=2");
  };

  EXPECT_EQ(refusal_of(report, "primvars:arnold:exposure,arnold:global:ignore_bump"),
            "a.usda: the picture would differ from what the file asks for:\n"
            "  lights (1)\n"
            "    /key: no spread\n"
            "  outputs (1)\n"
            "    /depth: no layer\n"
            "To go on without only these, give --allow arnold:exposure,arnold:spread,outputs\n"
            "To go on all the same, give --allow lights,camera,outputs");
  EXPECT_EQ(refusal_of(report, "arnold:exposure,arnold:spread,outputs"), "");
}

TEST(Warnings, TooManyNamesAreOfferedAsTheirKindAndCanStillBeAllowed) {
  std::string names;
  for (size_t i = 0; i <= Warnings::kMaxNamesOffered; ++i) names += fmt::format("ri:knob{},", i);
  const auto report = [](Warnings& warnings) {
    for (size_t i = 0; i <= Warnings::kMaxNamesOffered; ++i)
      warnings.unsupported(Unsupported::kLights, "/key", "no knob", fmt::format("ri:knob{}", i));
  };
  EXPECT_THAT(refusal_of(report), HasSubstr("no knob\nTo go on all the same, give --allow lights"));
  EXPECT_EQ(refusal_of(report, names), "");
}

TEST(Allowance, AMisspeltKindIsNoName) {
  for (const char* word :
       {"light", "Lights", "LIGTHS", "missing_files", "missingFiles", "lights:", "ALL"})
    EXPECT_THROW(Allowance().add(word), BadInput) << word;
  for (const char* word : {"inputs:basecolor", "BackPlateAPI", "doNotCastShadows"}) {
    Allowance allowed;
    allowed.add(word);
    EXPECT_TRUE(allowed.covers(Unsupported::kCamera, word)) << word;
    EXPECT_FALSE(allowed.covers(Unsupported::kCamera, "")) << word;
  }
}

TEST(Warnings, AMillionPlacesGiveAShortMessageInAnyOrder) {
  const auto refusal = [](int count, bool backward) {
    return refusal_of([&](Warnings& warnings) {
      for (int i = 0; i < count; ++i) {
        const int number = backward ? count - 1 - i : i;
        warnings.unsupported(Unsupported::kHair, fmt::format("/p{}", number),
                             fmt::format("text {}", number % 50));
      }
    });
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
