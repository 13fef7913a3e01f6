#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace ferry::testing {

// Marks a check as expected to fail, by the open bug journal/bugs/NAME.md. If it holds, the
// test fails, so that a mark never outlives its bug.
inline void known_bug(std::string_view name, bool holds, std::string_view otherwise) {
  EXPECT_FALSE(holds) << "The known bug " << name << " is gone: close it, and take its mark off.";
  if (!holds) fmt::print(stderr, "Failed as expected, by the known bug {}: {}\n", name, otherwise);
}

// As above, for a bug that needs some luck to show in the simulator. `Trial(timing).play()` returns
// how the bug showed, or an empty string. The bug is gone only if none of several timings shows it.
template <typename Trial>
void known_bug(std::string_view name) {
  constexpr uint64_t kTimings = 8;
  std::string symptom;
  for (uint64_t timing = 0; timing < kTimings && symptom.empty(); ++timing)
    symptom = Trial(timing).play();
  known_bug(name, symptom.empty(), symptom);
}

}  // namespace ferry::testing
