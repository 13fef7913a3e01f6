#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string_view>

namespace ferry::testing {

// Marks a check as expected to fail, by the open bug journal/bugs/NAME.md. If it holds, the
// test fails, so that a mark never outlives its bug.
inline void known_bug(std::string_view name, bool holds, std::string_view otherwise) {
  EXPECT_FALSE(holds) << "The known bug " << name << " is gone: close it, and take its mark off.";
  if (!holds) fmt::print(stderr, "Failed as expected, by the known bug {}: {}\n", name, otherwise);
}

}  // namespace ferry::testing
