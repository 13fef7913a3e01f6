#pragma once

#include <cstdint>
#include <string>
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

// The text, with a question mark for each byte that is no part of a UTF-8 character.
std::string as_utf8(std::string_view text);
// The same, and also for each control character, which a terminal might obey.
std::string as_plain_text(std::string_view text);

}  // namespace ferry
