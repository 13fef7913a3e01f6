#include "base/utf8.h"

#include <boost/locale/utf.hpp>

namespace ferry {
namespace {

namespace utf = boost::locale::utf;

template <typename IsKept>
std::string keep_characters(std::string_view text, IsKept is_kept) {
  std::string kept;
  for (auto start = text.begin(); start != text.end();) {
    auto end = start;
    const utf::code_point character = utf::utf_traits<char>::decode(end, text.end());
    if (character == utf::illegal || character == utf::incomplete) {
      kept += '?';
      end = start + 1;
    } else if (is_kept(character)) {
      kept.append(start, end);
    } else {
      kept += '?';
    }
    start = end;
  }
  return kept;
}

}  // namespace

std::string as_utf8(std::string_view text) {
  return keep_characters(text, [](utf::code_point) { return true; });
}

std::string as_plain_text(std::string_view text) {
  return keep_characters(text,
                         [](utf::code_point c) { return c >= ' ' && (c < 0x7f || c > 0x9f); });
}

}  // namespace ferry
