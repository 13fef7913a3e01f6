#include "import/pbrt/lexer.h"

#include "import/parse_number.h"

namespace ferry::pbrt {
namespace {

constexpr size_t kMaxTokenLength = 4096;

bool ends_line(char c) { return c == '\n' || c == '\r'; }
bool is_blank(char c) { return c == ' ' || c == '\t' || ends_line(c); }
bool ends_word(char c) { return is_blank(c) || c == '"' || c == '[' || c == ']' || c == '#'; }

char unescape(char c) {
  constexpr std::string_view kLetters = "bfnrt";
  const size_t index = kLetters.find(c);
  return index == kLetters.npos ? c : "\b\f\n\r\t"[index];
}

}  // namespace

Lexer::Lexer(InputStream input)
    : input_(std::move(input)), file_(std::make_shared<std::string>(input_.name())) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (input_.peek(3).starts_with(kByteOrderMark)) input_.skip(3);
  advance();
}

std::string_view Lexer::skip_blanks() {
  bool in_comment = false;
  char previous = 0;
  while (true) {
    const std::string_view window = input_.peek(kMaxTokenLength);
    size_t count = 0;
    for (; count < window.size(); ++count) {
      const char c = window[count];
      in_comment = c == '#' || (in_comment && !ends_line(c));
      if (!in_comment && !is_blank(c)) break;
      line_ += c == '\r' || (c == '\n' && previous != '\r');
      previous = c;
    }
    input_.skip(count);
    if (count < window.size() || window.empty()) return input_.peek(kMaxTokenLength);
  }
}

void Lexer::advance() {
  const std::string_view window = skip_blanks().substr(0, kMaxTokenLength);
  if (window.empty()) {
    kind_ = Kind::kEnd;
    text_ = {};
    return;
  }
  if (window[0] == '"') return read_string(window);
  kind_ = window[0] == '[' ? Kind::kOpen : window[0] == ']' ? Kind::kClose : Kind::kWord;
  size_t length = 1;
  while (kind_ == Kind::kWord && length < window.size() && !ends_word(window[length])) ++length;
  if (length == kMaxTokenLength) place().fail("\"{}\" is too long", printable(window));
  text_ = window.substr(0, length);
  input_.skip(length);
}

void Lexer::read_string(std::string_view window) {
  unescaped_.clear();
  for (size_t i = 1; i < window.size() && !ends_line(window[i]); ++i) {
    if (window[i] == '"') {
      kind_ = Kind::kString;
      text_ = unescaped_;
      input_.skip(i + 1);
      return;
    }
    const bool escaped = window[i] == '\\' && i + 1 < window.size();
    unescaped_ += escaped ? unescape(window[++i]) : window[i];
  }
  place().fail("the string \"{}\" has no closing quote", printable(unescaped_));
}

std::string Lexer::take_string() {
  if (kind_ != Kind::kString) expected("a string in quotes");
  std::string value(text_);
  advance();
  return value;
}

double Lexer::take_number() {
  const std::optional<double> value = parse_number<double>(text_);
  if (kind_ != Kind::kWord || !value || !std::isfinite(static_cast<float>(*value))) {
    expected("a finite number");
  }
  advance();
  return *value;
}

void Lexer::expected(std::string_view what) const {
  if (kind_ == Kind::kEnd) place().fail("the file is cut short: expected {}", what);
  place().fail("expected {}, not \"{}\"", what, printable(text_));
}

}  // namespace ferry::pbrt
