#pragma once

#include <cstdint>
#include <string_view>

namespace ferry {

// The first place, at or after `byte`, that is not inside a UTF-8 character. It is at most three
// on.
inline size_t start_of_character(std::string_view text, size_t byte) {
  const size_t limit = byte + 3;
  while (byte < limit && byte < text.size() && (static_cast<uint8_t>(text[byte]) & 0xc0) == 0x80)
    ++byte;
  return byte;
}

}  // namespace ferry
