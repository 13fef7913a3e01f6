#pragma once

#include <fmt/format.h>

#include <string_view>

namespace ferry::testing {

// Marks a check as expected to fail, by the open bug journal/bugs/NAME.md. It may also hold.
inline void known_bug(std::string_view name, bool holds, std::string_view otherwise) {
  if (!holds) fmt::print(stderr, "Failed as expected, by the known bug {}: {}\n", name, otherwise);
}

}  // namespace ferry::testing
