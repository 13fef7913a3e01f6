#include "base/name_pattern.h"

#include <optional>

#include "base/utf8.h"

namespace ferry {

NamePattern::NamePattern(std::string_view text) {
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '*') {
      if (symbols_.empty() || symbols_.back() != kAnyRun) symbols_.push_back(kAnyRun);
    } else if (text[i] == '?') {
      symbols_.push_back(kAnyOne);
    } else {
      if (text[i] == '\\' && i + 1 < text.size()) ++i;
      if (!has_wildcards()) prefix_ += text[i];
      symbols_.push_back(static_cast<uint8_t>(text[i]));
    }
  }
}

std::string NamePattern::escaped(std::string_view name) {
  std::string text;
  for (const char letter : name) {
    if (std::string_view("*?!\\").find(letter) != std::string_view::npos) text += '\\';
    text += letter;
  }
  return text;
}

NamePattern NamePattern::under() const {
  NamePattern inner = *this;
  if (symbols_.empty() || symbols_.back() != '/') {
    if (!has_wildcards()) inner.prefix_ += '/';
    inner.symbols_.push_back('/');
  }
  inner.symbols_.push_back(kAnyRun);
  return inner;
}

// After a mismatch only the latest star needs to grow, since it can cover for any earlier one.
bool NamePattern::matches(std::string_view name) const {
  struct Place {
    size_t symbol = 0;
    size_t byte = 0;
  };
  Place at;
  std::optional<Place> after_star;
  while (at.byte < name.size()) {
    const bool has_symbol = at.symbol < symbols_.size();
    if (has_symbol && symbols_[at.symbol] == kAnyRun) {
      ++at.symbol;
      after_star = at;
    } else if (has_symbol && symbols_[at.symbol] == kAnyOne) {
      at = {at.symbol + 1, start_of_character(name, at.byte + 1)};
    } else if (has_symbol && symbols_[at.symbol] == static_cast<uint8_t>(name[at.byte])) {
      at = {at.symbol + 1, at.byte + 1};
    } else if (after_star) {
      after_star->byte = start_of_character(name, after_star->byte + 1);
      at = *after_star;
    } else {
      return false;
    }
  }
  if (at.symbol < symbols_.size() && symbols_[at.symbol] == kAnyRun) ++at.symbol;
  return at.symbol == symbols_.size();
}

}  // namespace ferry
