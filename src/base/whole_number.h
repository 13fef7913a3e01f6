#pragma once

#include <charconv>
#include <cstdint>
#include <string_view>

#include "base/error.h"

namespace ferry {

// Decimal digits alone, from `least` to `most`. Throws BadInput.
inline uint64_t parse_whole_number(std::string_view text, uint64_t least, uint64_t most) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end() || number < least || number > most) {
    throw BadInput("'{}' is not a whole number from {} to {}", text, least, most);
  }
  return number;
}

}  // namespace ferry
