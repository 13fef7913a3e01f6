#include "base/name_pattern.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include "base/sampling/random.h"

namespace ferry {
namespace {

std::string any_text(Random& random, std::string_view letters) {
  std::string text;
  while (random.chance(0.8f)) text += letters[random.below(letters.size())];
  return text;
}

TEST(NamePattern, MatchesAsTheCLibraryDoes) {
  Random random(1);
  for (int trial = 0; trial < 100'000; ++trial) {
    const std::string pattern = any_text(random, "ab/**?\\") + (random.chance(0.5f) ? "a" : "*");
    const std::string name = any_text(random, "aab/*");
    ASSERT_EQ(NamePattern(pattern).matches(name), fnmatch(pattern.c_str(), name.c_str(), 0) == 0)
        << pattern << " " << name;
  }
}

TEST(NamePattern, AQuestionMarkIsOneCharacterOfAnyLength) {
  EXPECT_TRUE(NamePattern("caf?").matches("café"));
  EXPECT_FALSE(NamePattern("caf??").matches("café"));
}

}  // namespace
}  // namespace ferry
