#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace ferry {

// Tells the user something on standard error. If that cannot be written, as when the terminal has
// been closed, the note is lost and the command goes on.
template <typename... Arguments>
void print_note(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace ferry
