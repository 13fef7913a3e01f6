#pragma once

#include "base/error.h"
#include "import/input_stream.h"

namespace ferry::pbrt {

// A line of a source file.
struct Place {
  std::shared_ptr<const std::string> file;
  uint64_t line = 0;

  std::string text() const { return fmt::format("{}:{}", *file, line); }

  template <typename... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) const {
    throw BadInput("{}: {}", text(), fmt::format(format, std::forward<Args>(args)...));
  }

  // Calls a function that reads another file, and adds this place to any error that it throws.
  template <typename Function>
  auto blame(const Function& function) const {
    try {
      return function();
    } catch (const BadInput& error) {
      fail("{}", error.what());
    }
  }
};

// The tokens of one file, of which it holds only a window.
class Lexer {
 public:
  enum class Kind { kWord, kString, kOpen, kClose, kEnd };

  explicit Lexer(InputStream input);

  // The current token. A string's text has no quotes or escapes, and lasts until `advance`.
  Kind kind() const { return kind_; }
  std::string_view text() const { return text_; }
  Place place() const { return {file_, line_}; }
  void advance();

  // These check the current token, return its value and advance.
  std::string take_string();
  double take_number();
  [[noreturn]] void expected(std::string_view what) const;

 private:
  std::string_view skip_blanks();
  void read_string(std::string_view window);

  InputStream input_;
  std::shared_ptr<const std::string> file_;
  uint64_t line_ = 1;
  Kind kind_ = Kind::kEnd;
  std::string_view text_;
  std::string unescaped_;
};

}  // namespace ferry::pbrt
